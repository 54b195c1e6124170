# A member that returned after a bad clock missed a violation at its first moment

An independent test of the core saw, in random load, true overlaps of microseconds with no verdict. A pattern's member had closed on a bad clock, and returned on a good one just as a partner left a matching state.

The new pair compared the partner with the member's last event before the return. That put the partner's earlier intervals behind a skew window, which was never published, since the member was absent then.

A pair that begins with a return now uses the returning clock, and cuts off the earlier run. `TestAReturnMatchesWhatHasJustEndedWhateverItsOldClockDid` shows it.

A rerun showed a second way. A real doubt ended within epsilon before the return, so it hid the partner's last interval and lay wholly in the absence.
The pair's first nanosecond is then `uncertain`. `TestADoubtThatEndsJustBeforeAJoiningIsPublished` shows it.
