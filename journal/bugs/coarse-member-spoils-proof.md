# Fixed: a coarse clock spoiled the proof that a count lasted

Under `at_least` or `sum` with `for`, a proof starts from the newest event of every member that counts at that moment. It starts again only when too little weight is left.
If one of those events has very wide bounds, as one made while all nodes were down has, the start is as wide. The stretch was then `possible`, though other members with fine bounds proved it by themselves.

[The outside check](../measurements/eighth-check.md) met it once, in a stretch of 235 ms, of which three towers with offsets proved 67 ms under `for: 60ms`. Nothing false was published, but `--alert-proven-only` passed over it.

| Option | Result |
|---|---|
| Start again when a member falls, if that gives an earlier start | Not built. It does nothing while the coarse member goes on counting. |
| Rely only on the members with the earliest sure starts | Not built. The coarse one may be needed at first, and so be in the start already. |
| Keep a start for each member's weight, and add up those that are old enough | Not built. It is a new argument that could be wrong, and it misses fine members that relieve each other. |
| Run the same proof twice, the second time without the events whose bounds are all wider than epsilon | Chosen |

The second proof needs no new argument: the first already does without a member whose clock it does not trust. The first is unchanged, so no proof is lost.
Bounds up to epsilon wide still blurred a start, and a proof that needs one coarse member was spoiled by another, until [there were more proofs](bystanders-spoil-proof.md).

Proven stretches in 1,000 seeds of each of the oracle's worlds, which found none false:

| World | One proof | Two |
|---|---|---|
| `coarse-measured` | 1,561 | 1,620 |
| `coarse-offsets` | 1,626 | 1,631 |
| `outage` | 1,402 | 1,412 |
| `bad-outage` | 1,086 | 1,088 |
| `bad-slow-outage` | 754 | 758 |

Only a count or sum with `for` pays, and only while a stretch goes on. These are two loads of `BenchmarkCounts`, in µs for each interval, taken alternately on four cores of a busy machine:

| Load and rule | One proof | Two |
|---|---|---|
| `near`, `at_least: 5`, `for: 20ms` | 2.6, 2.6, 2.3 | 2.7, 3.2, 3.4 |
| `majority`, `at_least: 290`, `for: 200ms` | 204, 279, 289 | 285, 260, 316 |

`stretch_coarse_test.go` has the case, and those in which the others just fail to prove it.

An independent test found no false proof in 1,500 new seeds of each of 11 worlds.
