# What is known about a clock

## The problem

With good clocks the detector was sound. With bad ones it gave false `proven` and false `clear` verdicts in seven ways, and lost violations in two more.
Outside checkers found them on the real program. They had one cause: doubt was kept in five places, and each ended on something that is not evidence.

| Where doubt was kept | What ended it | Seen as |
|---|---|---|
| A sum of steps | A minute, or at once if nothing measured the clock | A Python process reported a step of 2 s, and was trusted from its next event. |
| The last narrow measurement | Any coarse frame of the *partner*, and eight of its own | A clock 43 ms out was `clear` for 4 s while a node was frozen, over nine true violations. |
| "Behind" after a step back | The readings' catching up | A clock 300 ms slow was trusted after 300 ms. |
| A pair's hold after an early message | The time of the sending | `proven` between two messages that each showed 65 ms. |
| The narrowest shared reference | It overruled all others | An offset of ±1 µs outweighed probes that showed 500 ms. |

The same timer made doubt last too long. A clock that drifted and was stepped *right* counted as having stepped wrong, for a minute.

## What was built

| Evidence | Kept in | Why there |
|---|---|---|
| Measurements, steps, offsets, arrival times | One `belief` for each process, in every chunk's memo | It then survives restarts, changes of rules and copying to another shard, and a chunk decodes the same again. |
| An early message | A `Dispute` in each predicate, and a summary in the receiver's track for new ones | It does not say whose clock is wrong, and what ends it depends on both processes. |
| A message that contradicts offsets | A flag on both ends' events | Bounds are used in eight places: proofs, horizons, walks, the sieve and more. One flag under all of them replaced eight conditions. |

A belief is a range for the clock, a sum of steps, and the clock's *usual* measurement. A new measurement replaces the range if it is narrow, no wider, or,
for a clock under suspicion, about as narrow as usual. Any other only pushes the range as far as it must.

## Options

Only the chosen ones were built. The rest fell to a counterexample on paper.

| Option | Counterexample |
|---|---|
| A latch in each pair: skewed until confirmed | An `all` rule has no pairs, and a change of rules makes new predicates. On a slow network nothing is ever confirmed. |
| Believe a point, the label's correction | If the cluster's wall time is 30 ms out and bounds are ±20 ms, two good clocks are pushed to 10 and 18 ms, and are skewed for good. |
| Let the yardstick for "as good as before" follow recent frames | An outage widens bounds gradually, so the belief would be given up a little at a time. It is frozen while the clock is under suspicion. |
| Keep old measurements on their references | References run on the raw clock, which leaves wall time by tens of ppm: epsilon in 100 s. Beliefs are in label time. |
| Flag the receiver of an early message until the next one | If the sender has gone, all the receiver's pairs leave the fast path for good. |
| List every run of early messages | With skew just over epsilon, runs begin and end with the jitter, at nearly the rate of messages. |
| Make contradicted offsets `uncertain` | Safe, but hides an overlap of a second for an error of 2 ms. They fall back to the declaration. |
| Call a leap any lead over two epsilons | The median wall time moves by more when a node dies, and within a heartbeat that cannot be told from a step. The limit is 1 s, and only a *rise* counts. |
| Distrust a clock that is ahead from its first frame | One node with a wrong clock would make every sender uncertain. This stays a documented limit. |
| Let a later message acquit a clock that went back | The sender may be on the same machine, and have gone back too. |

## What the oracle found

Seven faults and two kinds of change of epsilon became 12 worlds. Each fails on the first release within 14 seeds, and now holds on 10,000. They also found these in the new code,
which the scenario tests had missed:

| World, seed | Fault | Fix |
|---|---|---|
| `change-midway`, 756 | **A false proof.** A new `all` rule cited intervals that had ended under the wider epsilon, and proved them by the narrower. | It starts only from intervals that are still open. |
| `leaps`, 2 | A leap inside a process's first frame was missed, as there was no earlier arrival. | The frame's own earlier readings serve. |
| `hedges`, 8 | We had guessed that under a wide offset "no correction" gives the earliest label. That holds only for a slow clock. | A gap that could hold the leap is put down to it. |
| `denies`, 4 and 106 | A liar's messages cost its honest partners their offsets, although probes had shown who lied. | A message casts no doubt where other evidence explains it. |
| `slews-slow`, 2 | A clock that drifted by 5.6 ms, within its bounds, and was stepped right stayed astray. | A range no wider than epsilon acquits by its middle. |
| `slews-slow`, 368 | A gradual return was later taken for a jump, against an old narrow measurement. | Jumps are measured from the belief's source. |
| `offside`, 251 | Recalling disputes at each step before a pair began overrode what it had just read. | It recalls only after passing over events. |
| `slews-slow`, 3115 and 9649 | A step of 3 ms that undid an unseen drift moved the belief off a good clock. | A small step widens the belief, and does not move it. |
| `leaps`, 1507 | An `all` rule repeated a witness after a skew window past a member's end, where no doubt is published. | The search stops there. |

One finding was no fault. In `slews-slow`, seed 1838, a clock on its way back was 8 ms out under bounds of ±3 ms, and a violation was missed. Its measurements were as good as
before, and allowed agreement. The audit now excuses such intervals on slow networks, and the docs list the case.

The shard's test with extreme input found that replicas could differ: a step back undid a leap only when its chunk was read again. Any decision that depends on
live state must be recorded with its reason, not inferred from its effect.

The audit for doubt that *outlasts* its cause found four of the nine. The old worlds asked only for safety under a bad clock, which uncertainty for ever satisfies.

## Cost

Timings on a shared machine varied by a factor of two, so these are shares of one profile: 600 towers with an `all` rule, `BenchmarkTowers/wide`.

| Part | Share of the detector's time |
|---|---|
| Making each frame's clock, with the belief | 1.5% |
| An `all` rule's skylines for every reference | 2.4% |
| Disputes and checks of offsets | Not seen. Without early stamps or offsets they are a comparison a frame. |

## Left open

- Events that were saved before a change of epsilon was asked for, and lie after its time, are read again only in the newest chunk. Older memos are final.
- Nodes tell the SDK the newest rules' epsilon, even while it is pending. Under a wider one it leaves the time out of stamps that are early by today's.
- Whether a third process's verdict used an offset that was later contradicted depends on the order of arrival.
