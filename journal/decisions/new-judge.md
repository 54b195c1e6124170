# A new judge

## The problem

The judge of bc6d8532 had 51,000 lines, and the shard called 105 of its methods from 31 files. It had grown from 29,000 in two releases.
The last release fixed over a hundred bugs and still had 45 known issues, since each kind of rule handled late members, doubt, changes of rules and expiry by itself.
It also refused frames and sealed processes, so the shard had to predict its answers.

## Options

| Option | Outcome |
|---|---|
| Change it in place | Right if the contract stays, since the special cases would come back in a new one too |
| Narrow its interface, and rewrite only `detect` | A review estimated 20,000 lines for that part, and 9,000 for clocks |
| **A new core, on a smaller contract** | Chosen, for its size and its determinism, and not for speed. An earlier study built 4,220 lines of it, and estimated 10,300 besides clocks. |

## The design

1. A page of events is a pure function of its head and its frames. Any closed page may be dropped and decoded again, so no cache changes a verdict.
2. Each process has a watermark, and each rule a mark for each member. A step moves marks a bounded way.
3. A predicate has no cursor. Its window runs from the least of its members' old marks to the least of their new ones. A silent process's mark stands still, and the same code judges its backlog.
4. Kernels find candidates and doubts. One timeline serves them all, and alone does order, waits, spans, [late verdicts](late-verdicts.md), [`for`](stretches-on-the-timeline.md) and folding.
5. Seals, leaves, [dated rules](versions-of-the-rules.md) and the passing of time are inputs. `core.Engine` has the 15 methods that a shard needs.

## What the earlier study measured

Wall-clock ns an interval, decoding included: the old judge / the prototype (the median of the paired gains). Five alternating runs with 10 ms frames, on a 32-vCPU EPYC with a load average of 20 to 50. Trust the gains to about 30%.

| Load | 1 core | 2 cores | 4 cores |
|---|---|---|---|
| `tidewell` | 404 / 293 (1.6) | 326 / 174 (2.0) | 208 / 114 (1.8) |
| `network` | 762 / 460 (1.7) | 492 / 231 (1.8) | 320 / 167 (1.9) |
| `peak` | 330 / 324 (1.1) | 254 / 192 (1.3) | 186 / 103 (1.7) |
| `hubs` | 627 / 447 (1.4) | 629 / 415 (1.6) | 530 / 377 (1.4) |
| `late`: a third up to 0.6 s behind | 1,200 / 1,285 (1.0) | 1,465 / 911 (1.5) | 1,085 / 371 (3.1) |
| `stall`: a tenth stop for 1 s | 573 / 312 (1.7) | 436 / 233 (1.8) | 381 / 185 (2.3) |

With 5 ms frames the gains were 1.1 to 1.6 on one core, and 1.5 to 2.5 on four. Under a load average of 2 they were 0.9 to 2.1, and 1.6 to 2.3. The prototype had only a stand-in for clocks.
On one core, general CEL gained 4.3, a group of 500 gained 4.0, and dragged HLCs 4.4. On `tidewell`, decoding took 41%, joins 40%, timelines and trials 13%, and the serial part 4%.
Both judges cited the same intervals with the same certainty, for all 1,600 to 30,000 violations of each of 13 loads.

Each choice was switched off alone. The time grew by:

| Without | `tidewell` | `network` |
|---|---|---|
| The hash join | 1.5 | 2.7 |
| A join distance from the clock bounds | 2.1 | 1.35 |
| The test of direct stamps before a trial | 1.06 | 2.1 |
| Prefetching | 1.7 | 1.3 |
| Remembered classes of short states | 1.3 | 1.2 |

Remembered answers gave 1.5 on general CEL. One window a flush, not two, gave under 1.1 and was left out.

## What failed in that study

| Guess | Outcome |
|---|---|
| Predicates with no state cost nothing | Each heartbeat visited every edge: 1,970 ns a predicate-second, against 257. |
| A large group can move as one | It went at its slowest member's pace, waited 2 s for a silent one, and visited a joiner with everyone. |
| `all` is a count of everyone, with one search | That was quadratic, and 600 members that nearly held did not finish in 60 s. |
| One worker can take a hub's edges | Hubs gained only 1.2 to 2.3 on four cores. |
| Time between changes that a message orders against their readings should be `uncertain` | 45 lines gave needless uncertainty in up to 12% of stories, and were removed. |
| A join's distance follows from the window's clocks | It must cover earlier pages' too. |
| A proof needs an interval's newest event | It needs any of them, or batching changes certainty. For the same reason, walks are pruned by each run's own bounds. |

Batching still changed certainty in 2 of 8,700 stories, where a bad clock cut an open interval. A handover that restarts each process at a stored key frame, and lets the fence drop repeats, published each of 13,700 to 15,700 violations once, on four loads.

## Seats

The plan was a new seat for each stay of a process. But a pair's old line may still wait for a relay when the process is back, and its verdicts would then be out of order.
So a process has one seat in a rule, with a list of absences. The kernel releases it once the leaver's time has expired, since a late joiner may have met it until then.
With one process coming and going each second and 10 s kept, the checkpoint after 200 s is within 10% of that after 60 (`TestChurnTakesFlatMemory`).

A process that has ended may still overlap what begins just after. Its watermark moves on by four epsilons after 5 s. Moving it by the greatest reach, 500 ms, would squash the events of a quick restart that arrives late.
Even four epsilons did: the clock model took the raised labels for a step, and 8 of 100 generated histories lost a violation to `skew`. A seal is now no sign of skew.

## Budgets

A step waits for all its rules, so a costly one must keep its part short. Work is counted, never timed, and the count leaves out caches, so replicas agree.
A rule that spends over an estimated 20 ms has its windows halved, and below 1 ms also the number of members that move. A condition that is costly by its own estimate starts slowly.

| One edge under 900 turns of a loop, for 100 ms of events | Longest step | All steps |
|---|---|---|
| No budget | 157 ms | 157 ms |
| With it | 6 ms | 157 ms |

Those are the counted estimates of `TestACostlyRuleDelaysOnlyItself`. Letting a costly rule sit out steps was dropped on paper: the shard steps until nothing is left, so that shortens no step.
A cost that shows only in large states is learnt from the first step that has it, which is then long. A rule over all has only its window to shorten.

## Storms

A rule counts its violations in buckets of 100 ms, by their own dates. Counting them by step would take a returning member's backlog for a storm, and one bucket alone would take a burst of 10,001 for one.
So the first 100,000 of a storm are published singly. The timeline then holds one violation back for up to 100 ms, to stand for those after it. Each is still tried, so folding saves storage and not work.

## Retention

A process's history is needed from the least mark of its own partners, or from a candidate that waits. Any process may be a relay, but pinning all of them is what let one dead process keep a cluster's history for an hour.
So relays are not pinned, and a candidate whose relay has expired stays `uncertain`. `Progress.Decided` tells the shard what to keep if it can.

A listed process that never began first gave "the beginning of time" as its label. Reading that as "nothing is needed" also hid a dead partner's need. Kernels now give the two apart.

## Checks

`shard_test.go` generates a shard's calls: six processes that talk, lag, restart, leave and are sealed, under every kind of rule, while the rules change and history expires.
It requires the same verdicts and checkpoint bytes from a judge that keeps every page, and from one on three cores that keeps none and is restored every 13 calls.
`truth_test.go` holds the same histories to their true overlaps. Those two found the faults that this page and the three others name.
