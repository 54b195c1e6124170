# Teaching the oracle to combine faults

The oracle passed every bug that the second release's judge had. Each of its worlds gave one fault to one process, kept the nodes' time right, made its bounds by hand, and ended with `Finish`, which hides a stall.

Its *weathers* draw each process's and each node's mishaps independently, over 19 s of log time. Bounds and `acked` come from `refclock.Request`, and every frame has an arrival.
One rule replaces the exemptions by kind of fault: where two clocks are truly over two epsilons apart, and bounds, offsets, an arrival, steps or a message show it, nothing is decided until evidence could end that.
The older worlds stay as they were, since they check certainty and coverage exactly.

The *sagas* of `detect` already combined closes, restarts, retirements, silence, ties, late arrivals and pending changes. They now also require that no time is judged twice, and try `all` rules on both sides of 64 members.

## On the second release

The tests were copied to `ea9b131`, with the older signature of `Request.Add`, and without the saga's two questions to the detector that it lacks.

| Check | Climate and seed | What it shrinks to |
|---|---|---|
| Clear under skew, on one shard and on three | `clocks` 19, `foul` 19 | A clock steps back 400 ms, and its process restarts |
| Violated under skew | `measured` 24 | Three steps of 4 ms, and a far partner |
| A true violation is not reported in 10 s | `nodes-measured` 7 | The nodes' clocks are set back |
| Verdicts stop | `foul` 13 | A clock steps back an hour, restarts unmeasured, and is set right |
| The sagas | 115 of 408 | Holes (94), a process that counts twice (8), and violations that are lost, repeated, misdated or clear |

The comparisons with shifted time, with a rule added after expiry and with restores did not fail there in 20 seeds, and no false `proven` showed in about 170.

## On today's judge

It found [a livelock](../bugs/combing-stops-the-search.md), [a stall](../bugs/search-waits-for-nobody.md), three false `clear`s ([steps](../bugs/fine-steps-rough-partner.md), [a message](../bugs/lead-swallows-message.md), [an old place](../bugs/old-place-outlives-arrivals.md)),
[needless doubt](../bugs/drifting-nodes-slow-path.md), and one more effect of [a setback](../bugs/cluster-time-goes-back.md).

## Seeds that fail

An independent test of the clocks held that the oracle is wrong in these three, and a second reading agreed. The oracle is unchanged.

| Seed | Why the judge is right |
|---|---|
| `foul` 51686 | An unmeasured clock is 400 ms fast with no evidence, so a proof by epsilon is allowed to be false. `misleads` misses that, because it compares raw readings, and one interval opened while its clock was an hour ahead. |
| `foul` 70462 | Unmeasured bystanders lag the nodes by an hour, as a backlog does, so the group waits for them. `checkProgress` allows that only of actors. |
| `nodes-measured` 60022 | A process dies with held frames that are just under epsilon wide. The docs count those as bad from half of epsilon, and `Excused` only from all of it. |

Of 600 further seeds, eight failed in `TestNoWeatherBringsAWrongVerdict`. Two were bugs, and now pass: [`clocks` 83012](../bugs/known-lead-hides-step.md) and [`foul` 83117](../bugs/fall-from-far-place.md).

In `clocks` 83132 the oracle asks for more than the manual promises. A clock claims ±0.25 ms while it is 1 ms slow, and its measurements, about −4.1 to −0.8 ms, contradict that until 1.7 s.
It is then slewed by 4 ms. Every later measurement allows the offset, up to the false proof at 6.36 s, when they are about −0.2 to 3.2 ms. By [the manual](../../docs/clocks.md#doubt), a measurement that is as narrow or has moved ends the contradiction.
A clock that was 4 ms slow and is slewed right, with slow replies in place of slow frames, has the same bounds and a true offset. The oracle excuses a false offset only between unmeasured clocks.

The other five have not been tried on real processes, and these readings come from the diaries alone.

| Seed | Finding |
|---|---|
| `clocks` 83022 | Three steps of −4 ms are excused on an unmeasured clock, whose events wait up to 80 ms for their frames. It looks like the documented limit under jitter. |
| `foul` 84064 | An unmeasured clock's step of 50 ms is excused, just after the nodes stepped as far. |
| `foul` 83029 | A `possible` violation is dated before the evidence of skew. [The judge is right](#a-violation-that-a-slow-clock-dates-before-a-step). |
| `nodes` 83184 and 84107 | The oracle seems to look at the wrong label. One violation is reported after a setback, and the other lies in `uncertain` time. |

Two more failed in other tests: `slews` 2093 and `slews-slow` 2126 were [a bug](../bugs/message-doubt-lingers.md).

In two later days the judge keeps to the manual, and the oracle is unchanged.

| Seed | Why the judge is right |
|---|---|
| `clocks` 300273 | A clock that was measured 50 ms slow restarts unmeasured, with a false `offset`. One that was set right, on a path 50 ms slower, sends the same. The oracle allows for that from the first event's true time, but the lie dates that event 50 ms earlier. |
| `clocks` 300329 | A clock is 15 ms fast while its partner is stepped back by 400 ms. Less the step, its last message is 0.4 ms early, which ends a doubt. The oracle goes by the raw readings. With a quicker last message it would have been [a bug](../bugs/message-half-explained.md). |

## Days with wrong nodes

Sweeps under fast and slewing nodes found [faults of the judge](../bugs/step-in-a-slew.md), and these of the oracle. Each correction is limited to its case, and `TestTheAuditAsksNoMoreThanTheEvidenceShows` plays them.

| Seed | Why the judge is right | The oracle now |
|---|---|---|
| `clocks` 390 | A clock steps back 3 s, and restarts with its first offset, a false one. A clock that was as fast as its nodes, and was set right, sends the same. | Asks for no doubt of the labels which that lie gives, once it has arrived |
| `clocks` 256, fast nodes | A message showed skew beside a false offset, and then the partner gave its first. It may have been the slow one, and been set right. | Ends the exposure there |
| `foul` 311 | A clock is 50 ms slow and says so, and the nodes are 50 ms fast. The manual already lists it. | Ends the exposure when the partner is measured where that offset is |
| `clocks` 277, 456 and 502, fast nodes | A clock that was measured restarts unmeasured, and goes back unseen. The oracle held the nodes' whole hour against its proofs. | Takes off what the measurement showed |
| `nodes-measured` 311 | A process dies before it hears that a held frame was saved, so that frame counts as bad. | Looks at all such frames, and not only the last |
| `clocks` 280, slow nodes | A clock steps forward an hour, to over 1 s past the cluster's time. A right clock with an hour's backlog and a false step sends the same, so its pairs wait. | Allows that wait |
| `fair` 4, 362 and 540, fast nodes | The `all` rule did not stall. It was `uncertain` under its unmeasured members' names, and the test dropped those verdicts. | Counts them as progress |

`clocks` 1287 failed, [until it was fixed](../bugs/kept-place-excuses-lateness.md), if the nodes begin 0.5 s fast and are set right. Two clocks are 5.65 ms apart, one with bounds 40 ms wide, and a proof by epsilon misses by 0.25 ms.
The other keeps its last place, which is taken off its lateness. The manual allows that: the clock is wrong by less than the bounds are wide.

### How much that excuses

An independent check audited 556 fresh days with each correction on and off. They were `clocks`, `foul`, `fair` and `nodes-measured`, and `clocks` under fast, slewing and returning nodes.

| Correction | What it excused |
|---|---|
| A false offset's labels | 17 s of 8,329 s of shown skew, and no finding |
| A first offset beside a false one; a partner measured where an offset is | No time |
| Held frames | None of 2,158 times on good clocks |
| A step forward on slow nodes | It waived the check of progress for 3 predicates, besides 245 that were waived already, and hid no stall |
| A measured lag | One false proof, `clocks` 700078 under fast nodes. A process restarts unmeasured and is frozen for 1.2 s, which looks like a slower path under right nodes too. |
| A part of a group in doubt | 6 of 191 other days, which had fast nodes, a pattern and bystanders |

The first was too broad: it also excused spans that were published before the false offset came. It no longer does.
The audit still fails with the arrivals' `slewing` flag left out (6 of the pinned days), and with a slew not followed through carried bounds (`nodes-measured` 137).

One of those days failed, `foul` 700069, as 83029 does: a `possible` violation is dated before a step, beside an unmeasured clock that is 50 ms slow.

### A violation that a slow clock dates before a step

In both days the audit asked too much. One clock is 50 ms slow, with no measurement, offset, step or message to show it. Its partner then steps.

| Seed | The slow clock's state opens | The partner's opens | The partner's stepped event |
|---|---|---|---|
| 700069 | At 1,001 ms by its reading, truly 1,052 | 1,026 | 1,044 |
| 83029 | At 5,998 ms by its reading, truly 6,048 | 6,002 | 6,021 |

The judge publishes `possible` at the partner's opening, and `skew` from the next nanosecond. `checkViolations` places the violation by true times, so after the step, and objects.
But the evidence is of the partner's fault, and none dates the slow clock's event after it.

To check that, the slow clock's true times were moved 50 ms earlier. That is a right clock on a slower path, and changes no saved byte. The verdicts were identical, and the audit passed both days.
There the two states truly overlap before the step, on clocks that agree, so the report is owed. The audit now places an opening where its reading does, if nothing measures its clock. `TestTheAuditDatesAnUnmeasuredOpeningByItsReading` plays both days, and a judge that ignores the step.

**Second opinion.** The old audit did ask for a wrong answer there. But the excuse was wider than its cause: it also covered an unmeasured clock whose own step back showed the skew, since its next openings read as before that step. It now allows only the error that the clock had before. False proofs are checked as before.
The bystander that shows the shared node to run loosens nothing, but leaves a lone node's wider bounds untested by the oracle.

## What it leaves out

- Skew under two epsilons need not be doubted, and a time counts as clear only if every label that it could have is. No span is checked where the cluster's time passes twice.
- One node measures, and the nodes' median is worked out by the oracle. Probes and frozen nodes are left to the tests of `refclock`.
- Its three shards each get every frame, some of them late. The ferry's choice of what to copy is tested in `node`.
- Epsilon stays at 5 ms, every stamp has its time, and nobody is retired.

## Three seeds at 200 days

A first reader put these down to a strict audit. A second traced each, and agrees. Each excuse is as narrow as its story, and `TestTheAuditAsksNothingOfARestartThatNothingShows` has all three.

| Seed | What happened | The audit now |
|---|---|---|
| 125 | An early message shows a clock 12 ms slow. Its time is `skew` until it restarts, unmeasured, and then `clear`. | Ends that exposure with the receiver's incarnation: "Doubt lasts at most for the incarnation." |
| 191 | A measured clock is 50 ms slow, and restarts unmeasured. Its first events are dated before they happened, so a moment between its runs seems `clear`. | Allows for that, as for a restart with a false offset, in spans that came after it |
| 137 | Two of a sum's three members restart, and their states are unknown for 19 ms. The evidence lets one's last state reach the other's first, so the stretch goes on. | Takes a count's standing violation for the report of a stretch within it |
