# Fixed: a count forgot the time that it had judged without a member

Testers found it twice, at 29ccf4dc. A measured member's held events were never judged. And two members that were cut off for longer than `--retain` violated a count unseen.

That time was worked out only at the member's next frame, from its last saved event. Held events are saved but not ready, and until that frame nothing asked for the history. Now the search records a debt as it passes the member. The debt keeps the group's history, names the member when the disk is nearly full, and becomes a retrial as events get ready. A retrial also no longer skips the time for which only some members' history has expired.

A dead member of a count now holds its shard's history for up to `max_silence`, as one of a pair does. `TestEventsThatWereHeldWhileACountPassedThemAreJudged` and `TestAGroupsVerdictsAgreeWithTrueTime` show it.

The first fix kept only the members' history, and a tester then lost 8 of 8 violations to an expired relay. The debt now lowers the horizon for every process. `TestRelaysAreKeptWhileACountGoesOnWithoutAMember` shows it.
