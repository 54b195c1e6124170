# One clock model

**The problem.** In the first judge a doubt about a clock hid violations, so it had to end exactly when the clock was right again.
That took about 13,400 lines of remembered places, chains of early messages and held frames, and each fix was one more heuristic.
Thirteen of 27 known wrong answers lay there. An earlier study played 300 seeded stories for each kind of sender against true time.
The first judge left 578 true violations in `clear` time on measured clocks, and gave 1,117 false proofs on unmeasured ones.

**The idea.** Let one sign of skew hide nothing. It only stops `clear` from resting on epsilon, so it need not end.
Each event gets its clock once, from its own process, and two clocks are compared by a pure function. [The manual](../../docs/clocks.md#the-model) has the rules.

**Why it is sound.** While a sender's steady clock keeps to `max_drift`, and the reference does not stop unnoticed, bounds hold each event's true offset.
Proofs read only those and offsets, so no wrong estimate can spoil one. A true overlap is allowed by the bounds, so unless the pair is Declared it is reported or `uncertain`.
An early chain drags its receiver's HLC, so no chain need be followed.

## Figures

Each row is 300 stories of two minutes, with about 71,500 true overlaps of 0.1 to 40 ms. Epsilon is 5 ms. Faults are steps, undone steps, slews, drift, freezes, a fast third clock and wrong nodes.
Paths are near, far, lopsided, changing or cut. The mix is harsh, so compare the judges and not the rates.
Skew was *shown* if frames, an early chain or steps of two epsilons had shown it since it began. *Good* means truly within epsilon.

Each cell is **the first judge / the study's model of one pair / the judge in `internal/judge/core`**. All had the real gauge's measurements, on the same seeds. The first two are the study's numbers.

```sh
go test ./internal/judge/core/clock -v -run 'TestNothingIsFalse/pair' -story 2000 -stories 300
```

| Senders | False proofs | True violations in `clear` (under shown skew) | Shown skew `clear`, % | Good time `uncertain`, % | Good violations unreported, % | Proven, % | `uncertain` after a mend, p90 s |
|---|---|---|---|---|---|---|---|
| Measured, no fault, any path | 0 / 0 / 0 | 0 / 0 / 0 | | 0 / 0.1 / 0.01 | 0 / 0 / 0 | 32 / 32 / 32 | |
| Measured, even paths | 0 / 0 / 0 | 430 (5) / 2 (0) / 2 (0) | 0.14 / 0.13 / 0.14 | 3.9 / 0.2 / 0.05 | 3.9 / 0.03 / 0.02 | 36 / 37 / 37 | 0.1 / 0.4 / 0.1 |
| Measured, any path | 0 / 0 / 0 | 578 (12) / 2 (0) / 2 (0) | 0.25 / 0.37 / 0.36 | 5.6 / 2.3 / 2.0 | 5.6 / 1.9 / 1.9 | 27 / 28 / 28 | 0.1 / 0.8 / 0.1 |
| Measured, freezing each second | 0 / 0 / 0 | 591 (3) / 59 (0) / 61 (0) | 0.05 / 0.32 / 0.32 | 7.9 / 3.6 / 3.5 | 2.5 / 0.8 / 0.2 | 40 / 40 / 40 | |
| Unmeasured | 1,117 / 0 / 0 | 2,448 (14) / 1,702 (1) / 1,703 (1) | 1.3 / 0.05 / 0.05 | 10 / 39 / 38 | 10 / 11 / 11 | 21 / 0 / 0 | 52 / 71 / 70 |
| True offsets only | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.7 / 28 / 9.6 | 0.7 / 2.2 / 2.2 | 72 / 51 / 64 | 0 / 69 / 9.9 |
| False offsets | 5,201 / 4,645 / 4,942 | 6,156 (13) / 5,229 (0) / 5,539 (0) | 1.2 / 0.03 / 0.08 | 10 / 41 / 25 | 16 / 14 / 18 | 55 / 37 / 43 | 2 / 71 / 62 |
| A history | 2,327 | 3,930 (1) | 0.05 | 40 | 26 | 22 | 70 |
| Measured, leaps of up to ten years | 0 | 0 | 0 | 0.6 | 0.6 | 31 | 0.1 |
| True offsets, such leaps | 0 | 0 | 0 | 8.0 | 0.01 | 68 | 14 |
| Unmeasured, such leaps | 0 | 0 | 0 | 38 | 10 | 0 | 72 |
| Measured, a lone node that pauses | 0 | 17 (0) | 0 | 36 | 33 | 13 | |

The last five rows have only the new judge. Where the newest frames proved skew, it called no time `clear`.
Every false proof and lost violation breaks an assumption that its verdict names: epsilon under `declared`, or an offset. The lone node's pauses break that of the reference.

The study also counted a violation's own time as uncertain, which is why its doubtful shares are a little higher.

**Fresh seeds.** 300 more of each of the 17 families under a pair rule, and 100 under an `all` rule, make 6,800 stories. No bounds gave a false proof.
Rates vary much with the seeds: unmeasured clocks lost 3,282, and measured ones on any path had 5% of good time `uncertain`. The run found two things.

- The `all` rule lost 4 true violations on good clocks. A member whose clock had frozen for about epsilon was clipped against its own earlier clock, while no pair was skewed. It is now clipped against another member's.
- Where both unmeasured clocks step back unreported, their violations are dated early by that step for up to 10 s. The step looks like a slower path, so the scorer now allows it. It also allows a measured clock's round trip, after 5 violations were dated 14 to 19 ms early on changing paths.

500 fresh seeds of each of twelve faults in the oracle found that an undone step left the rest of its frame in doubt, and that a restart far from the cluster's time was dated after its arrival. Both are mended. Batching changed no violation.

### The price

- A live sender with no bounds or offset is proven only by messages.
- After a fault, most unmeasured pairs are not `clear` again before a restart. In the first judge one in ten was not.
- More `possible` violations that never happened are reported under shown skew: 360 against 34 if unmeasured, and 924 against 31 with false offsets.
- With no fault, near misses make 0.03% of clean handovers `uncertain` on the benchmark's network, and 3.8% on any path.
- If a lopsided path hides skew that was shown earlier, the time is `clear`, with no violation in it. To forbid that took the study's 0.76% of shown skew to 0.04%, and its good time in doubt from 3.4% to 19%.
- In one profile of `BenchmarkTowers` on `tidewell` and `network`, package `clock` took 15% of the judge. The study found 5 to 8% for the files that it replaces on good clocks, and 14 to 53% on bad ones. Most of it goes on hulls, and none was tuned.

## What the study tried

| Guess | Outcome |
|---|---|
| One doubt flag, which makes time `uncertain` | It hid 39% of good measured violations, where two signs hide 3%. |
| An early message is skew for the incarnation | It hid 29% of good unmeasured ones, against 11%. |
| It is forgotten after 10 s | 456 were lost under shown skew, against 1. |
| True offsets may be spared that memory | Fine on the seeds that it was tuned on. On fresh ones, false offsets lost 670. |
| Never use the declaration | Smaller still, but near misses rose from 0.03% to 0.9% on good clocks, and no unmeasured pair is ever `clear`. |
| Wait for no closing measurement, and have no sign for a late frame | Freezes lost 1,171, against 59. |
| The steady clock needs a new field | `step` and `estimate` already carry what it knows. |
| A lone node proves only by the order of replies and arrivals | Over its pauses, a plain gauge's 265 false proofs fell to 0, and proofs from 28% to 0.3%. Not taken: the real gauge gives none in those stories, and proves 13%. |

## True offsets after a fault

A fast clock that says so still drags others' HLCs, and the study never trusted those again. A receiver's own events cannot tell that from a false offset of its own.
But they do say *who* was early, and whether that sender has been heard in time since. The follower keeps one word for that, with a bit for each sender's hash.

| A drag between two credible offsets ends | True offsets: `uncertain` after the mend, p90 | Never `clear` again | Proven | False offsets: lost under shown skew | Shown skew `clear` |
|---|---|---|---|---|---|
| Never, as in the study | 67 s | 45% | 52% | 0 | 0.03% |
| After 10 s | 9.8 s | 0 | 65% | 480 | 12% |
| When each early sender is heard in time | 3.5 s | 0 | 65% | 20 | 1.05% |
| **When both hold** | 9.9 s | 0 | 64% | 0 | 0.08% |

I first built the third, since doubt should end at once. A false offset just over epsilon then passed whenever one message was slow.
Any of these is sound, since offsets are assumed true: the drag is a second line of defence. A partner with no offset gains nothing, so a slow answer never restores its `clear`.
A bystander that never hears from the fast clock again stays in doubt, as in the case `hour-long-step`. A collision of bits leaves only the 10 s.

## From the study to real frames

| Question | Choice | Why, or what went wrong first |
|---|---|---|
| When is a clock computed? | For each event. A run is only a stretch of events that would get the same one. | The study took a frame's quickest arrival for all its events. An export is cut into other frames, and would be judged differently. The price is the first frame of a small unreported leap: 1,703 lost against 1,702. |
| Readings that go back | Only a fall of over epsilon below the greatest is a step. | Summing every dip would put any log that is written by several threads in doubt for good. |
| A leap that is undone, unreported | The time since the last arrival may account for the rest. | The fall hides the time that passed, so the clock seemed ahead by a heartbeat for ever. |
| A step back in a history | Labels go on, and the time that it covers twice is in doubt unless it was judged already. | One reading from an hour ahead dated all that followed past the partner's end, and the trace passed as `clear`. |
| A restart whose labels are taken | It is *adrift*: skewed against all, and each event moves the label by 1 ns. | Its time was empty, so no verdict told of it. A label that only a seal had moved then hid a good restart's violations, so that does not count. |
| A wide offset | Events keep their correction, unless they jump by half of what it allows. | Its middle put verdicts 31 ms ahead of true time in one of the oracle's stories, and a label is never taken back. |
| Bounds beyond epsilon | Skew only if the estimates differ too | References drift from the cluster's time, so the clocks of a state's start and of an end an hour later are always beyond it. |
| How far is a doubted pair searched? | As far as its bounds, up to 500 ms. Past that its time is `uncertain`. | The study reckoned that `uncertain` for every doubt would cost 0.8% of the time on the benchmark's network, and 21% on any path. |
| A hull's reference | Every one that all its clocks have | With only the least, a node's restart made a large group's members unrelated. |
| A proof | Any event of the interval may give it, and a later event may stand for an old start. | A clipped interval counted as closed, so batching changed certainty in 2 of 8,700 stories. Clipping now changes only what test 2 reads and what is cited. |
| A proof by messages | Only stamps of the last 5 s | With no proof by epsilon, each violation of an hour-old state would walk an hour of stamps. An older chain leaves it `possible`. |
| One clock is dragged, and the other is not | That is skew only if one of them has neither bounds nor a credible offset, and [the other's own stamp was early](../bugs/fast-peer-hides-violations.md). | The study spared only two of a kind. A measured bystander beside true offsets then had half of its violations hidden in one cluster's export: 8,189 reported, and now 16,677. The other time stays `uncertain`. |
| Between two incarnations | A bad clock leaves the time in doubt, and hides no match. | As skew it hid the old run's last violation. With no cover at all, an `all` rule was `clear` beside a clock that was hours out. |

## Tests whose answers changed

The contract now says: "Only measured bounds can clear such a bystander, so the case `hour-long-step` changes", "Time that a late frame leaves in doubt is `clear` only by its bounds",
and "A span's ends are dated to within the clocks' uncertainty, and a violation always has its own verdict". The first judge is still held to the earlier answers.

| Test | New answer |
|---|---|
| `hour-long-step` | Its three violations are `possible`, and the dragged process stays `uncertain`. |
| The oracle: a dragged process that is not finely measured, or an offset beside coarse bounds | Only safety is asked: no false proof, and no true violation in `clear` time. |
| The oracle: a freeze, or a restart on a bad clock whose first frame is late | `clear` is allowed until a measurement shows it, and a violation's end may be dated as early as the late frame's bounds. |
| The oracle: a near miss | `uncertain` is allowed wherever bounds leave it open. |
| The oracle: an early message | Its doubt ends with a stream's last event. |
| The oracle: changes that messages order against their dates | A `clear` span of up to two epsilons is allowed between the two violations. The first judge calls it `skew`. |

## The known issues

Each but the last three is a story in `clockworld.Known`, and none loses a violation or gives a false proof unless this says so.

| Issue | In this judge |
|---|---|
| recovered-path-undoes-steps, undone-steps-leave-doubt | Ended. The first judge hid 81% and 88% of their violations. |
| jitter-wears-down-steps | Ended. It lost 556. |
| slow-answer-restores-proofs, leaver-ends-doubt | Ended. The pair is `uncertain` until a restart. |
| good-clock-blamed | Its violations are reported, and the rest is `uncertain`. |
| far-future-offset | Ended: the label stops at the arrival. |
| slow-drift-loses-skew | None is lost, but 72% of the skewed time is `clear`, by its bounds. |
| long-chain-spares-offset | **Wider.** A false offset is believed unless its own process shows it: 29 false proofs and 37 lost, all with the basis `reported` or `declared`. The first judge had none in that story. |
| state-before-its-verdict, hub-ends-offset-proofs | Ended, by argument, since no chain is searched. |
| backlog-in-a-slew, lone-node-pause | Ended later. Their own files say how. |

## When clusters took it up

| Found | Cause | Now |
|---|---|---|
| A black-box run dated a violation 20 ms late, so that its true time was `clear`. | A sender failed over, and its first trip took 41 ms. The middle of that was published as an estimate. With a drag beside it, that is skew on a good clock. | A connection's first 125 ms give no estimate unless a trip was within epsilon. The judge then keeps the clock where it was, and the frame counts as late. |
| Spans of `skew` between measured clocks, of about 100 ms | Just after a node's restart, one clock had bounds on that node alone. The other had none there, and a fast peer had dragged both. | As it was. That is one sign and no shared bounds, so violations are reported. The checker now excuses it. |
| Every member of a large group was in doubt through an outage. | Bounds beyond the search counted as trouble by themselves. | They do only beside another sign. |
| A pair was `clear` between crossed changes, though it held throughout. | The first version made all such time `uncertain`, and was removed as needless. | It is `uncertain` only between two violations, and if the states also match before the one change and after the other. The first alone gave needless doubt in seven of the oracle's families. |
| A jump of the cluster's time counted as time in violation again. | Clocks on either side of it were only doubted. | They are skewed, if their corrections differ by over 1 s. A rule with one member compares no clocks, and still counts the jump. |
| Under nodes that were an hour fast, a measured process that restarted as a plain one was adrift for that hour. | A run began with no record. | If it reads earlier than the run before was dated, it takes that one's record. |
| Small steps under an offset that never moved gave false proofs. | Each fitted the offset, and was forgotten. | They add up, less a thousandth of the time between. |
| In an outage, a count's stretch of 2 ms was `possible` under a `for` of 60. | Its length was allowed the whole reach of open bounds. | It is allowed what test 2 allows. With a sign of skew, the rest is `uncertain`. |
| An `all` rule cited a state that came and went while its clock was 40 ms fast, beside an unmeasured member. | It had no good event to be clipped to, and stayed whole. | A state that lies wholly in its member's skew is in no witness. Only that export shows it: three small stories had too short a reach. |
| A new process's first 125 ms were `skew` on good clocks, under nodes that were 22 ms slow. | Its estimate and its record were one guess. | [A guess is one sign](../bugs/missed-at-the-start.md#a-guess-is-one-sign). |
| A lone node proved no past state, once all its ranges were carried. | A carried range is no bound. | The range by order is on the same clock, so it is used. |
