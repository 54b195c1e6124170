# Fixed: retiring a member made a count's violation clear

A tester found it, at 29ccf4dc. It is [an older bug](retire-loses.md) again. A member that closed stayed in a count for the rule's reach, so that its last interval could meet a later one. One that was retired did not. Now both do. `TestARetiredMembersLastIntervalStillCounts` shows it.
