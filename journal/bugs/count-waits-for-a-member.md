# Fixed: a dead member or a slow clock held back the others' violation

Testers found both, at 29ccf4dc. If the others closed within a second of a member's death, their violation waited for `max_silence`. A bystander whose clock was an hour slow, or stuck, stopped the count for as long.

A count waited for members that fell silent together, and for any that still sent. Now it passes a silent one if another has ended since, or if the others' known states may suffice. It passes a sending one whose events are dated over 4 s before they arrive, while a live member's wait for them, unless it is catching up.

To pass all who fall silent together would put a `gap` in every pause of the senders. To go only by the furthest member would let one fast clock pass all the good ones. The cost is a `gap`, and late witnesses, where a sender stays seconds behind.

`TestADeadMemberHidesNoViolationOfThoseThatStopSoonAfter` and `TestASlowOrStuckClockHoldsUpNoCount` show it.
