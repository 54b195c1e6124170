# Fixed: a group with a `size` was wrong where it had no members

Testers found both, at 29ccf4dc. A minute in which all members were gone had no verdict, and `check` exited 0. Yet a healthy trace exited 3, since its members were missing at the instant when they closed.

The search passed over empty time. With a `size`, that is now a `gap`, published when the next member comes. In a trace, members that begin or end within 1 s of the first or last are not missing, as in a file that is cut. Mending only the last nanosecond would have failed every real trace, whose members never close at one instant.

`TestASizedGroupWithNoMemberIsAGap` and `TestASizedCountThatBeginsAndEndsWithItsTraceIsClear` show them.
