# A clock that two steps set right stays in doubt (a limit)

**Found by** an independent test of the clock fixes. It is a regression of [another fix](steps-forgotten.md#with-the-partner-on-the-slow-path).

**How it showed.** On real processes the nodes were 10 ms off, epsilon was 5 ms, and paths took 4 ms each way. A measured clock began 20 ms fast, was stepped to 400 ms slow, and then right.
16 of 16 true violations stayed `uncertain`. They are `proven` with right nodes, and were before that fix. A clock that one step sets right stayed in doubt even then.

**Cause.** What a step leaves of the earlier ones is taken against the clock's usual place (`belief.step`). Here that place was itself 20 ms wrong, and the nodes' time does not vouch for the new one.

No fix was tried. To undo the other fix would bring back a worse bug: true violations under `clear`.

**Test.** `TestAClockThatBeganWrongStaysInDoubtIfWrongNodesAndCoarseBoundsCannotShowItRight`.

**Now a limit.** It needs most nodes' clocks to be wrong, and measurements too coarse to tell, so nothing vouches for the clock's new place. The answer is safe.
