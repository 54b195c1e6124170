# Reading the past beside live events

## The problem

Eight readers of events had taken live p99 from 19 to 129 ms. The aim was to stay within 20%, while one reader still gets a state in 200 ms, and 1M events a second.
**The first aim is not met** on nodes of two cores.

## What was tried

`benchmarks/history/run beside 8` has readers that never pause, at 600 towers, for 7 to 12 s. The machine was shared, and runs without readers gave 30 to 68 ms.
The rows are different builds, in which the main path changed too, so none shows one change alone.

| Pacing | p99 without, ms | With |
|---|---|---|
| An eighth of the cores, with a second's credit | 49 | 136 |
| 3% or 6%, with 200 ms of credit | 49, 68 | 153, 122 |
| The load sampled all the time, and the credit spent at 15%, 8% or 3% | 43, 59 | 123, 88, 139 |
| The load fades slowly, and spells count up to 5 ms | 55, 35 | 81, 84 |
| The lock is taken once for many processes, and the credit spent at 30% | 30, 44 | 77, 55, 38 |
| Shares are of the cores, not the threads, and the credit is spent at 50%. This is kept. | 41 | 66, 57 |

At 300 towers the last but one gave 38 and 41 ms, against 21. No run had a missed, wrong or uncertain verdict.

## Wrong guesses

- **That the share was too large.** Lowering it changed nothing. Pacing went by the events saved, and a node that stalls saves few, so it could give its cores away just when it was behind.
- **That GOMAXPROCS is the number of cores.** A node runs two more threads than that, so one of two cores took itself to have 1.6 spare at full load, and at half load even after the allowance for live events was doubled.
  That showed only at 300 towers, where readers were plainly not resting. Every row but the last has this fault, which is the likelier reason that the share did not matter.
- **That the time between two rests is work.** It included waits for the shard's lock, which a busy judge holds for 10 to 15 ms. A lone state took 680 to 830 ms, and an export ran at 0.13M events a second.
  Reading from copies of the processes' indexes, with the credit spent twice as fast, gave 155 to 186 ms and 0.7M. The last row gives 152 and 286 ms, and 0.6M.

## Left

The flush interval adapts until a node is about two thirds busy, at half load too. So any lasting extra work moves it a step, from 15 to 20 ms, which is a third more delay by itself.
A trace of three seconds showed the readers' own spells to be short, but for one of 19 ms. Reading from a replica that does not lead, or a fourth that only serves history, has not been tried.

## How long each question took

These are from `benchmarks/history/run`: 600 towers at 2,000 changes a second, three nodes of 2 cores of a shared AMD EPYC machine, and under 30 s of history in the page cache.

| Question | Idle nodes | Under that load |
|---|---|---|
| A report; `violated_ns` was within 0.01% of true time | 100 to 120 ms | 130 to 145 ms |
| The state of all towers | 75 to 100 ms | 150 to 290 ms |
| A range's first verdict | 40 to 60 ms | 60 to 75 ms |
| All events of one second, through a pipe | 0.5 to 1.0M a second | 0.6M a second, by `export` |
| One tower's events, whose stamps need its neighbours' too | 0.3M a second | |
| A backtest of 20 s on 8 cores; under load, of 3 s | 4.8 to 5.9 s | 3.0 s |

The totals of 30 days add 27 ms to a report (`BenchmarkReportOf30Days`).

A node leaves a core to live events for each 250,000 that it saves a second. These questions share the rest, or at least 3% of its cores, and half of them for their first 200 ms of work.
So on a busy node prefer `export` to HTTP: it costs the node about a tenth as much. Even so, on nodes of that size eight readers that never paused took the p99 of live verdicts from 41 ms to 57 and 66. A run with an export and a backtest had 80 ms.
