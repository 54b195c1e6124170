# What a candidate costs

## The problem

Under `tidewell --network`, the pairs' turns took 29% of a node's CPU, the screen 22%, delivery 6%, logging verdicts 3%, and the index by time 1%. Adding frames took 8%.
So most of the judge's time went with candidates, and not with events. The aim was a third of the third release's time. **That was missed: the screen and the turns take a fifth to a quarter less.**

## How it was measured

Two real nodes' logs were replayed with [experiments/replay](../../experiments/replay). Old and new ran at once on one core, under `perf record -e cpu-clock -F 3000 -g`, so that they shared the noise.
Sums of samples then agree to about 3%. Go's own profiler takes too few. A checksum of all violations stayed the same through each change that was kept.

| For 1,000 events, before | Loopback | `--network` |
|---|---|---|
| Probes | | 4,100 |
| Candidates: equal in class and near in time | Over 43 | 1,040 |
| Turns | 41 | 41 |
| Matches judged; of those, again after a wait | 33; 3 | 40; 6 |
| Walks that read events | | 25, each of 4 stretches and 8 senders' events |
| Violations, and as many clear spans | 30 | 31 |
| A violation's turns, on a real node | 3.9 µs | 6.1 µs |
| Its share of the screen | 3.0 µs | 4.7 µs |

Three turns in four publish a violation, so no filter can spare many.

## The roofline

On these shared AMD EPYC machines, a read that misses the caches takes 157 ns. With many under way, one core gets a line every 11 ns, which is 6 GB/s.
Cachegrind counts 16 misses of L2 and 2,500 instructions for an event with wide bounds, for the whole state machine. If they all went to memory, that would be 175 ns however well they were fetched, and the aim allows 170.
A turn reads about a hundred lines, by a count of its structures: its pair, two tracks, two chunks' headers, their senders, and the keys, events, clocks, states and stamps.
An entry comes near all 600 processes, whose descriptors alone are several times L2.

Nearly all the hottest lines were first reads, one after another. [An earlier count](instructions.md) found misses to be the smaller part, but pairs did not sleep then.

## What was kept

Times are ms in `Step`, for 11 and 12 million events. Only the two figures of one cell can be compared.

| Change, by itself | Loopback | `--network` |
|---|---|---|
| The screen lists hits without branches, searches the stamps of all a pair's candidates in one call, reads no clocks where labels overlap, and fetches each neighbour's stamps ahead | 2,325 to 1,998 | 4,551 to 3,550 |
| Eight turns are fetched together, a level of pointers at a time, at the places of their stops | 2,471 to 2,282 | 5,114 to 4,438 |
| Stamps are fetched only for the pairs that have candidates, which wait 32 at a time | 2,550 to 2,426 | 4,667 to 4,767 |
| A walk asks for all its leads' events at once, and a track holds its first run | 2,629 to 2,641; 3,081 to 2,949 | 3,525 to 3,519; 4,823 to 4,608 |
| The verdict log is told which predicates come next. The serial part alone. | 190 to 120; 212 to 145 | 231 to 185; 237 to 170 |

The third row mends the first, which had made the screen 37% slower with flushes of 3 ms.

All but the last, in `Step` on the loads of `BenchmarkTowers`, one run each:

| `tidewell` | `network` | `prompt` | `brisk` | `peak` | `far` | `hubs` | `late` | `storm` | `clique` |
|---|---|---|---|---|---|---|---|---|---|
| −19% | −27% | −10% | −15% | −20% | −24% | −9% | −11% | −9% | −4% |

The same two commits then took turns on a machine of 32 cores, which ran both clusters and both benchmarks at once. Nothing was missed, wrong or uncertain, and the shares of real and proven alarms were the same.

| | Before | After |
|---|---|---|
| `BenchmarkTowers/tidewell`, ns, with adding frames and the test's own history | 512, 567, 530 | 528, 518, 434 |
| `BenchmarkTowers/network` | 671, 781, 780 | 741, 744, 699 |
| `--network`: cores a node | 1.44, 1.44, 1.45 | 1.36, 1.55 with flushes a fifth shorter, 1.32 |
| p99 ms | 91, 85, 88 | 121, 124, 80 |
| Towers late at p99, ms | 1.3, 2.3, 2.1 | 10.3, 3.4, 1.9 |
| Loopback: cores a node | 1.42, 1.49, 1.46 | 1.44, 1.62 with flushes a third shorter, 1.37 |
| p99 ms | 41, 43, 36 | 53, 48, 37 |

**These show no gain in p99, and two runs of three were worse.** The disk took 13.5 to 14.2 bytes an interval.

On 12 cores of a busy machine, one run of `--network` each, 20 minutes apart and with only the first three changes, gave 1.35 and 1.15 cores, and a p99 of 121 and 108 ms.
Four alternating runs there gave 847 and 1,073 ms before, and 111 and 149 after. They do not count, since the towers were 38 to 181 ms late in three.

## What failed, and wrong guesses

| Option | Outcome |
|---|---|
| Lists without branches and the search in bulk, with nothing fetched ahead | 5,732 to 5,665. The misses only moved to the next reader. |
| Running the turns of every 8 or 12 lanes at once, while their events are in the caches | 4% less before the other changes, and 2% more after |
| Fetching a step ahead of each turn or pair, and not in bursts | 3,496 to 3,544. I infer that the rate of lines is the limit, and not their delay. |
| [Joining by messages](../../experiments/join-by-messages): a column for each neighbour says what each event had heard | The join went from 1,639 to 1,408, and taking in the lanes from 118 to 601. I had expected a third of the cost, from a count of instructions that left out the columns' cache lines. |
| Seeking the shorter of a pair's two proofs first | Walks took 677, and then 701 |
| Fetching fewer keys, or 16 turns together | Within the noise |
| Tighter leads. They are 6.1 ms, where the newest clocks' best references would give 3.3. | Cutting them to 60%, which loses violations, bounds the gain at 9% of the screen |
| Settling a stop without a turn | Not built. Opening slabs and stepping are a quarter of a turn, and hold the tests of gaps and skew that a second path would have to repeat. |

**The search in bulk lost 1% of the violations at first.** It let a heartbeat's stamps count, though its interval had opened before they came. Neither recorded log showed that.
The benchmark's count of violations did, as did the test of sleeping pairs.

## What is left

With wide bounds, a step is now 37% screen, 14% walks, 8% slabs, 5% logging, and 36% spread over the rest of the turns.

- **Fewer lines.** A clock is 280 bytes, a chunk's header 736 and an event 40, of which a turn or a walk reads a few words each.
- **Waits for a relay** whose node has yet to take its turn cause one turn in seven, and about a tenth of the time by estimate. To put off the first walk would delay those that it settles.
- **Delivery** is unchanged. All verdicts cost their node 0.07 cores, or 1.1 µs each, and 13 narrow readers 0.05. Readers of the same verdicts already share their text, and narrow ones decode only their own.
