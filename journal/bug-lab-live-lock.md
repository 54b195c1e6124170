# Locking towers conflict

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** The live lab pauses towers, under network delay. Locking towers conflict.

**Cause,** from reading. `World.send` keeps delayed messages in the sender, so a pause freezes them and the lease runs out.

**Left to try.** Delay them at the receiver.

**Test.** `TestLivePausesBreakNoLock` in `internal/lab/experiment`.
