# A lone node's pause gave false proofs

**Found by** a tester, at 29ccf4dc.

**How it showed.** A lone node stood still for 15 ms. A sender whose requests took 25 ms then proved states that lay 6 ms apart.

**Cause.** Its floor took the node's clock to have run on. Its request seemed 15 ms quicker, which contradicts nothing. The docs called this unknowable, but that quickening is the evidence.

**Fix.** With no other reference, a frame that comes sooner than usual is widened by as much at both ends, as is each one whose floor may be that old.

| Tried or weighed | Outcome |
|---|---|
| Rename the clock when any sender outruns it | Not tried: one sender with a fast steady clock would end everybody's measurement. |
| Widen before the closing measurement | Three tests failed, since too few late frames were released. It now comes last. |
| Widen for 250 ms of the sender's time | An order was still wrong by 4 ms: a stale floor lasts until the next reply. It now goes by the floor's own age. |
| Widen by the quickening less drift | Bounds missed by 15 µs. Drift and jitter are now added. |

**Test.** `TestALoneNodesPauseMisordersNoEvents`, which held for 500 seeds.

**Cost.** At a lone node, bounds are wider for 250 ms after a path quickens. Tickets have a new version, so in an upgrade an HTTP request that changes releases is not measured.

## A pause that only other senders show

I had written that a pause which a slower trip makes up for leaves no evidence. A tester of the clock fixes, at f33474c2, showed that to be wrong.
The node paused for 60 ms, one path slowed by 90, and states 15 ms apart were proven. Yet near senders' bounds had already moved from [−1, 0] to [58, 61] ms. Each gauge kept that to itself.

**Fix.** A frame whose offset rises past its earlier ceiling now widens every stream's frames whose floors are from before it. A mere quickening is not shared, or one jittery path would blur all senders.
Nor is the rise of a steady clock that its own wall clock shows to be evenly fast.

**Test.** `TestALoneNodesPauseThatOneSenderShowsCountsForAll`.

**Cost.** At a lone node, a sender whose clocks both break `max_drift` widens the others' bounds, by what it gains between its frames or in about half a second.

**What remains.** The frame may be measured before any other has shown the pause. A pause of 60 ms with a trip 90 ms slower, and no pause with a trip 30 ms slower, have then given the node the same readings.

**Second opinion.** A limit only if nothing shows the pause before the verdict: the two runs above agree just until the frame is measured, and `TestALoneNodesPauseThatShowsJustAfterAFrameCountsForIt` keeps open the bounds that misorder two events though the pause shows 6 ms later.

## A pause that nothing has shown yet

**Fix.** The frame itself is the evidence: its trip differs from the one before. Its floor now counts only the time for which some stream's frames, by coming on time, have shown the node to run (`slowing.go`).

| Tried or weighed | Outcome |
|---|---|
| Widen a late frame by its delay, or by its width | Wrong. A pause of 1 s and a trip 1.03 s slower also leave a delay of 30 ms. |
| Use only the order of replies and arrivals at a lone node | Not built. No short state would be proven there. |
| Correct saved bounds in the judge | Not built. The sender that shows the pause may be in another shard, or post after the verdict. |
| Widen both ends, to keep the middle | The low end then looks like a freeze, so a late last frame would become a gap. |

**Tests.** `TestALoneNodesPauseThatShowsJustAfterAFrameCountsForIt`, `TestNoSlowerTripHidesALoneNodesPause`.

**Cost.** At a lone node, a frame that is over 1 ms early or late proves no overlap shorter than the time since anyone's last frame on time. A path that stays slow is sharp again after 250 ms and two frames.
With all senders behind 30 ms of jitter, 47 to 60 of 100 overlaps of 70 ms are proven, and the rest `possible`. At 29ccf4dc all were proven.

**What remains.** A sender's first frame, and one whose trip slowed by the pause's own length, to within 1 ms and the drift. Either has exactly the readings that it would at a node that ran on.

### What a tester found in that fix

| Fault | Cause | Now |
|---|---|---|
| A machine woke 200 ms stale, and 10 of 10 true clashes were `clear` | The widened range held a right clock too. | The frame's own range is carried: it dates the events and shows skew, and only the wide one proves. |
| The same, after that | I had blamed only the new widening. The fall of the clock also passed for a quickening, which widened two frames by 205 ms. | A quickening of over a quarter of epsilon is carried too. |
| A pause of 60 ms and a slowing of 35 gave false proofs | That frame comes sooner, and was widened only by as much. | Any frame that is not on time counts. |

See `TestALoneNodeShowsAStaleClockByItsNextFrame` and `TestALoneNodesLateLastFrameIsNotClear`.
`TestAFreezeThatIsShorterThanARoundTripIsNotTakenForDelay` had warned of the first. I took it for wrong and changed it, and it is now as it was.

### What the next tester found, at 3fa611bf

Marking a frame's own range as carried took away more than its proofs.

| Fault | Cause | Now |
|---|---|---|
| With 30 ms of jitter, 115 ms of skew and an epsilon of 100, up to 3.6 s of 217 were `clear`, over 8 of 480 true clashes | A carried range counted only by its ends, and a predicate kept no skew that it showed. | A frame's own range shows skew by its middle, in pairs and groups (`unlessPaused`). Three runs had 0.0, 0.0 and 0.1 s clear, and one at 110 ms had 0.0. |
| With 3 ms of jitter, 36 of 60 near misses lacked `likely: false`, and so alerted | The estimate was dropped, though it proves nothing. | It is kept, and is what tells such a range from one measured later. None lacked it. |

A flag of its own would have changed the entries and the export format. The tests are in the two `lone_jitter_test.go`.

## A trip that slows by just the pause

**Second opinion.** What remains is a limit only if nothing shows the pause before the verdict. With a trip that slows by exactly the 60 ms, an event is still put 40 ms after one that followed it, though another sender shows the pause 6 ms later.
`TestALoneNodesPauseThatShowsLaterCountsForAFrameThatSeemedOnTime` was expected to fail. It shows the bounds, and not a verdict. To correct saved bounds in the judge is left to try.

Two more ways were weighed, and not built. To count a frame as on time only once a second sender has vouched for the same time would cost any two senders that post in turn all proofs shorter than their interval.
To hold each frame until every other sender has posted would delay all saving by the rarest sender's interval.

## Proofs by order alone

**Fix.** Every frame at a lone node keeps as its bounds only the reply before it and its arrival, whose order no pause can change. Its own range is carried, to date it and show skew.
That deletes `quickening.go` and `slowing.go`, and the open test passes. An earlier study of a plain gauge had 265 false proofs over pauses, and none this way. Its share of proofs fell from 28% to 0.3%, since a sender that posts every 400 ms then has bounds of 400 ms.

**Why it waited.** I had taken it for a change outside the judge. But the old judge treats a carried range as no narrow measurement in some twenty places. With all of a lone node's frames carried, a measured member no longer showed that another's clock was wrong:
`TestAnExportKeepsTheDoubtThatALeaverShowedInAnotherShard` failed. That trades a false proof, which needs a pause and a trip that slows by as much to within 1 ms, for a false `clear` that needs only one bad clock.
The new judge remembers no such witness, so the fix went in with it.
