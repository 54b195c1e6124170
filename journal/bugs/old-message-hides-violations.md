# An old message through another shard's relay hid later violations

**Found by** an independent test of the fixes to chains of messages.

**How it showed.** A fast clock had once dragged a relay's HLC. A process got a message that the relay had sent 4 s before, from before its copy began. For its next 128 events, true overlaps were `uncertain` with reason `relay`.

**Cause.** Only a long search asked whether arrivals rule an event out. A short one called the missing event lost, though the copy's first event had arrived long before the interval ended.

**Fix.** Any search asks that before it gives up on an event that was not copied.

**Test.** `TestAnOldMessageFromBeforeARelaysCopyHidesNoViolation`.

**Cost.** None.
