# A member that returned after a bad clock missed a violation at its first moment

An independent test of the core saw, in random load, true overlaps of microseconds with no verdict. A pattern's member had closed on a bad clock, and returned on a good one just as a partner left a matching state.

The new pair compared the partner with the member's last event before the return. That put the partner's earlier intervals behind a skew window, which was never published, since the member was absent then.

A pair that begins with a return now uses the returning clock, and cuts off the earlier run. `TestAReturnMatchesWhatHasJustEndedWhateverItsOldClockDid` shows it.

A rerun showed a second way. A real doubt ended within epsilon before the return, so it hid the partner's last interval and lay wholly in the absence.
The pair's first nanosecond is then `uncertain`. `TestADoubtThatEndsJustBeforeAJoiningIsPublished` shows it.

An independent test of those fixes found two more windows that no verdict showed.

A member closed on a good clock and returned on a bad one, while the partner's events were late. The return's clock hid the partner's openings just after the close.
They are now judged without it, as they are when they come on time. `TestAClosingIsMatchedWhateverTheClockOfTheReturn` shows it.

A member joined on a doubted clock just after the partner closed, so their labels shared no time. The nanosecond of the joining is now `uncertain`. `TestAReturnJustAfterAClosingHasAVerdict` shows it.
