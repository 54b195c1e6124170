# Fixed: a silent member held up the version of a rule that left it out

A tester found it, and 29ccf4dc has it too. A member of an `all` rule over a pattern died, and the rule was changed to leave it out. The others' violation then waited for `max_silence`.

**Cause.** The new version waits its turn behind the old search, which waited for the member. Only a count went on without one.

**Fix.** After 5 s of that silence, the first later version that lacks the member starts, and the two run side by side. To end the old one with a gap would have given up on a member that may only be cut off.

**Cost.** If the old version later comes to the same members, its `clear` spans of time that the new one has passed are left out.

`TestASilentMemberHoldsUpNoVersionThatLeavesItOut` shows it.
