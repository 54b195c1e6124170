# An `all` rule stopped at a change of rules or members

The oracle found this by drawing faults independently: two measured members, one clock that has dragged the HLCs, and then a restart or an amended rule. The rule published nothing more. No release had it.

Under dragged HLCs, the search stays epsilon behind its measured members, since a chain may begin at an event with a later label. If a member had passed the coming change by less than epsilon,
that held the search back. But it waited only for members that had yet to reach the change, and so nothing woke it again.

Now it waits for the member that holds it back. `TestAnAllRuleUnderDraggedHLCsPassesAChangeThatAMemberHasJustPassed` shows it. The fix costs nothing.
