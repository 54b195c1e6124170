# Sifting candidates by their exact distance

**The problem.** `bench --rule edges --network` fell seconds behind at 1.2M changes a second. The aim is a p99 within 1.5 times the plain rule's.

**Wrong guesses.** We thought that its candidates missed the screen's bulk sifting. They do not. We also took the seconds for the rule's own, but on an idle machine the same build had a p99 of 111 to 115 ms.
The seconds came on a busy machine, whose towers were late too. A node that is behind gets long frames, which slabs join instead of the screen, at a higher cost.

**What did cost.** A band is as wide as the greatest separation, and three bands meet. With separations of 1 to 3, nine channels are candidates and three match, on average.
So two in three stops woke a pair only to evaluate the condition as false.

| Option | Result |
|---|---|
| A class for each integer | Not built. Classes are in checkpoints, and the earlier releases' judges share the matcher. It would also take five rounds of probes, not three. |
| Evaluate the whole condition in the sift | Not built. Its other parts may be costly, and the screen cannot put work off. |
| Evaluate only the limits on differences, after direct messages have had their turn | Kept, as `rules.Distance`. The wakings go, but the sift then missed the cache on each state. |
| Fetch those states with the stamps | Kept. In one profile of `BenchmarkDistances/edges` each, the screen went from 1.14 to 1.05 times the cost of adding the frames. |
| For lists, read a tile's marks as one slice | Kept. Looking each up was a third of `passLists`, and 3% of a node that was behind. |

One core's speed varied too much for `BenchmarkDistances` to say more than this, in ns an interval, without the fetch. The violations were the same.

| Rule | Before | With the limits |
|---|---|---|
| `channel`, whose path did not change | 563, 690 | 619, 747 |
| `distance` | 615, 765 | 682, 697 |
| `edges` | 1,039, 794 | 621, 726 |

**On an idle machine**, with `--network --ramp --warmup 6s --duration 7s`, two benches ran side by side on 14 cores each. These are p99 in ms, and each third run was profiled.
Nothing was missed or wrong. In three runs our script cut off the p99, and their medians were 53 to 59 ms.

| Rule | Before | With the limits alone |
|---|---|---|
| `channel` | 103, 77, 129 | 83, 81, 78 |
| `edges` | 115, 114, 111 | lost, lost, 100 |
| `distance` | 142, 81, 133 | 77, 88, lost |
| `lists`, whose path did not change | 160, 121, 228 | 123, 111, **796** |

With all three changes, in runs of 6 s:

| Rule | Before | After |
|---|---|---|
| `channel` | | 79, 66, 69 |
| `edges` | 110, 103, 86 | 98, 80, 83 |
| `distance` | | 81, 78, 79 |
| `lists` | | 104, 97, 89 |
| `lasting` | | 264 with late towers, 86, 75 |

**`lasting` failed all three runs.** The referee found no verdict for 36, 59 and 42 of about 130,000 true violations. None was wrong, and no time uncertain. [The judge was at fault](../bugs/stretches-of-one-date.md), and is mended.
The build before these changes missed 1 of 7,845 with `--rule lasting --network --towers 36 --duration 10s`. Whether the judge or the referee is at fault is not known.

**What is left.** `lists` is the nearest to a node's limit. Its judge took 1.5 times the plain rule's time: classifying the lists doubles the cost of adding a frame, and the screen's join by marks takes 2.7 times that by classes.
