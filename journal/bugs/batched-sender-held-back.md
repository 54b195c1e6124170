# A saved violation waited for its sender's next request

A tester found it at 29ccf4dc. A Python client with `heartbeat=20`, 2 ms away, closed a clash and flushed. The verdict came 20 s later.

A frame with coarse bounds is held until the next measurement, which may show that its clock had frozen. That wait had no limit.
It now ends after 2 to 3 s, and the frame is judged by its own bounds, as when its sender ends. `TestASavedViolationIsReportedInTime` shows it, with its `far` senders.
A limit of 4.5 s was tried first. A count that had gone on without the sender then took 9.7 s, since its retrial waits too.

**Cost.** A later measurement no longer corrects those events' dates, and a step that is reported after that time no longer puts them in doubt.

**What remains.** A frame whose bounds allow for a freeze of over epsilon still waits. Take one sender whose request was delayed by 50 ms, and another whose machine stood still for 50 ms before the frame.
Both leave the same evidence. The first one's violation is true, and the second one's states never coexisted. To give up would make the time `skew` for good, so waiting for the next request loses less.

**Second opinion.** Not a limit: the evidence is the same, but a timely `possible` would serve both, as it does for slow clocks, so the wait is a choice.

**Tried and undone.** Such frames were judged after 2 s too, and [only their `clear` waited](coarse-frame-is-clear.md). A tester's machine then woke 1 s stale, and states that lay 0.6 s apart were reported as `possible` and likely, inside a skew window.
A stale clock must be caught before any verdict on its time. So the delayed sender needs a report within 10 s, the frozen one needs none, and until the next request they have sent the same bytes at the same times.

**Third opinion.** A tester agreed, at 3fa611bf, that this is a limit of the monitor, but not of a client, which can supply the missing measurement.

**Fix for Python.** The node answers `Skewmon-Remeasure: true` if a frame's range is wider than epsilon. The client's next request, which was an empty one after 1 s, then has a heartbeat.
With `heartbeat=20` and a flush held up by 50 ms, the verdict came after 1.1 s instead of 20.0. See `test_remeasure.py` and `TestARequestThatIsLateByOverEpsilonIsAskedForAnother`.

| Weighed | Why not |
|---|---|
| Let the client time its own request | It knows no epsilon, and cannot tell a slow trip from a slow fsync. |
| Go by `Gauge.Stalled` | That forgets the usual delay after 1 s, so it never fires for a rare sender. |
| Follow every late request | On a slow network all are late. An early heartbeat gets no successor unless it carried reports. |

**Cost.** On a slow network, a client with a long `heartbeat` posts its reports each second while it has any. An HTTP sender that ignores the header still waits.

**A limit.** Another reader agreed for such a sender. If the states overlap for less than the delay, the frozen twin's never met. If for longer, its window is still owed `uncertain` by P5, and no verdict can be taken back.
The expected failure demanded a verdict for both twins. `TestADelayedFrameIsJudgedAsSoonAsItDiffersFromAFrozenOne` replaces it: at the next request one must have its violation, and the other none.

A reader who wrote neither checked that test, and P3's exception for it, and agreed. The twins are the same up to the next request, and the test demands opposite answers at once after it.
