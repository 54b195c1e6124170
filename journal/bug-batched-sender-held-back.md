# A saved violation waited for its sender's next request

A tester found it at 29ccf4dc. A Python client with `heartbeat=20`, 2 ms away, closed a clash and flushed. The verdict came 20 s later.

A frame with coarse bounds is held until the next measurement, which may show that its clock had frozen. That wait had no limit.
It now ends after 2 to 3 s, and the frame is judged by its own bounds, as when its sender ends. `TestASavedViolationIsReportedInTime` shows it, with its `far` senders.
A limit of 4.5 s was tried first. A count that had gone on without the sender then took 9.7 s, since its retrial waits too.

**Cost.** A later measurement no longer corrects those events' dates, and a step that is reported after that time no longer puts them in doubt.

**What remains.** A frame whose bounds allow for a freeze of over epsilon still waits. Take one sender whose request was delayed by 50 ms, and another whose machine stood still for 50 ms before the frame.
Both leave the same evidence. The first one's violation is true, and the second one's states never coexisted. To give up would make the time `skew` for good, so waiting for the next request loses less.

**Second opinion.** Not a limit: the evidence is the same, but a timely `possible` would serve both, as it does for slow clocks, so the wait is a choice, which `TestADelayedLastFrameHoldsBackNoVerdict` keeps open.

**Fixed since.** Such a frame is now judged after 2 to 3 s of its sender's silence, and [only its `clear` waits](bug-coarse-frame-is-clear.md). Its bounds hold through a freeze, so a proof by them is sound.
A later step, or death after what may be a freeze, again puts its time in doubt. The cost is a `possible` violation that a freeze would have excused.

`TestEventsThatWereHeldWhileACountPassedThemAreJudged` demanded the late report. It now wants the timely one, and also has frames that are held after the count has passed.
