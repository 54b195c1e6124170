# Each interface, timed

Commit 6d41ad20 took three turns with bc6d8532, on a virtual machine of 32 EPYC cores that ran nothing else. No verdict was missed or wrong.
`check` and `http` are the benchmark's profiles, of 3M events. The reads are by [`benchmarks/history/run after 7`](../../benchmarks/history/run), at each of three nodes, so they have nine figures.

| | 6d41ad20 | bc6d8532 | Goal |
|---|---|---|---|
| `check` on 8 cores, M events/s | 1.87, 1.51, 1.56 | 0.94, 2.16, 2.18 | 5 |
| HTTP into 3 × 2 cores, M events/s | 0.89, 0.86, 0.83 | 0.41, 0.46, 0.44 | 1 |
| Reading 1.25M events over HTTP, s | 1.49 to 1.84 | 1.24 to 1.67 | 1.25 |
| `export` of those, s | 1.68 to 2.03 | 1.56 to 1.88 | |
| A backtest of 2.4M events, s | 1.25 to 1.59 | 1.00 to 1.17 | |
| A report on 1,800 pairs, ms | 90 to 160 | 77 to 186 | |
| 600 states at an instant, ms | 82 to 147 | 57 to 97 | |
| 37,000 verdicts by time, ms | 121 to 207 | 109 to 193 | |
| Python's `set`, with no node to send to, µs | 19, 21, 19 | 17, 17, 18 | |

HTTP has doubled. **All three goals are missed, and `check` and backtests are about a third slower than they were.** The candidate always ran second, and even the Python client was slower in its turn, so a tenth may be the machine's.

## `check`

Its trace has 430 bytes for each event, mostly stamps. Of 14.2 s of CPU on a busy machine, 4.0 went on parsing, 3.7 on making frames, 1.0 on giving those to the judge, and 3.0 on judging. Half of the judging is decoding pages a second time.
The goal allows 4.8 s in all, so parsing alone nearly spends it. Judging as the file is read would save the second decoding and overlap the two phases, which would bring back bc6d8532's rate. It was [decided against](../decisions/check-on-the-new-judge.md#save-everything-then-judge), since the order of lines could then matter, and we kept to that.

## The lab

Seconds of CPU, in single runs on a busy machine.

| Scenario | 29ccf4dc | bc6d8532 | Before the change below |
|---|---|---|---|
| 400 towers, each perturbed once a second | 1.8 | 4.6 | 4.3 |
| `recovery.yaml` | 4.9 | 7.5 | 6.5 |
| `hopping.yaml` | 20.0 | 26.2 | 28.8 |
| `matching.yaml` | 11.2 | 15.8 | 14.8 |

The rise came with [one definition of a legitimate state](../decisions/lab-one-definition.md), which forks the run and plays on after each fault. At ten faults a second that is 60% of the time. It is the price of a right answer, and we did not find it to be 14 times here.

A quarter of `hopping.yaml` was the heap of tasks, which held pointers. Holding them by value took it from 27.3 to 23.4 s, and the ten faults a second from 11.3 to 10.4, with the same results. Both builds ran at once on one core.
