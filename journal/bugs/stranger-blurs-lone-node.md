# At a lone node, one bad clock took everyone's proofs

**Found by** a tester of the fixes, at 9858b999.

**How it showed.** A sender in no rule had a right wall clock, and a steady clock that gained 100 ms five times a second.
Two good senders overlapped by 40 ms, with an epsilon of 5 ms. All 30 violations were only `possible`. At 29ccf4dc all were proven.

**Cause.** The jump passed for [a pause of the node](lone-node-pause.md), which widens all senders' bounds. `Gauge.track` excused only an even gain.
A sender whose clocks are both fast did the same.

**Fix.** A rise counts for others only if the sender's wall clock shows it too. And once another stream has come on time across a pause that a sender showed, its next ones count only for itself.

**Weighed.** To spare every frame that comes on time is simpler. But a path that slows by just the pause would then give false proofs, even after the pause was shown.

**Tests.** `TestAStrangersSteadyClockBlursNoOtherSender`, `TestAStrangersFastClocksSoonBlurNoOtherSender`.

**Cost.** A sender whose clocks are both fast still blurs the others for under a second, each time that it connects.
