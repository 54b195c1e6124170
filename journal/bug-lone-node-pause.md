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
