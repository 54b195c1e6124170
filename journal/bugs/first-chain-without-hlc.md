# A chain refuted nothing if the state ended before its process's first `hlc`

**Found by** an independent test of clocks and causality. The fifth release had it too.

**How it showed.** An HTTP sender gave an `hlc` only on the event that its stamp named, just after it had left a state. The message reached its partner through a relay, and the handover was still `possible`.

**Cause.** A walk stops where HLCs are no later than the old event's, so it was not made for an event that had none.

**Fix.** It goes by the first HLC that the stream has had since. A process that never gives one still costs no walk.

**Test.** `TestAChainRefutesAStateThatEndedBeforeItsProcessHadAnHLC`.
