# At a lone node, one bad clock takes everyone's proofs

**Found by** a tester of the fixes, at 9858b999. It is open.

**How it showed.** A sender in no rule had a right wall clock, and a steady clock that gained 100 ms five times a second.
Two good senders overlapped by 40 ms, with an epsilon of 5 ms. All 30 violations were only `possible`. At 29ccf4dc all were proven.

**Cause.** The jump passes for [a pause of the node](bug-lone-node-pause.md), which widens all senders' bounds. `Gauge.track` excuses only an even gain.
A sender whose clocks are both fast does the same, as that fix expected.

**Test.** `TestAStrangersSteadyClockBlursNoOtherSender`.

**Left to try.** Share only the rise that the sender's wall clock shows too. A step back during a true pause must not hide it.
