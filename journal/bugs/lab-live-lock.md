# Live pauses made locking towers conflict

**Found by** a tester, at 29ccf4dc.

**How it showed.** The live lab pauses towers, under network delay. Locking towers conflict.

**Cause.** `World.send` keeps delayed messages in the sender, so a pause freezes them and the lease runs out.

**Fix.** A message leaves at once, and waits out its delay at the receiver. That would still let a signal fall between a step and its release. So the towers halt between two steps, and only then does the host freeze or kill them. A restarted process also drops the messages that were due while it was down, which its socket used to keep.

That made a new difference from `sim`: a kill lost the messages that its victim held, even those due after the restart. So the host owns each socket, and towers that crash put such messages back into it.

**Test.** `TestLivePausesBreakNoLock` and `TestAMessageInFlightOutlastsALiveCrash` in `internal/lab/experiment`.

**Cost.** The lab's protocol is at version 3, so hosts are upgraded with the lab. The SDK runs on for a moment after the towers halt.
