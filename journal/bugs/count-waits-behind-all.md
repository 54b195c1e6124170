# Fixed: a count waited behind the `all` rule that it replaced

A tester found it, and 29ccf4dc has it too. A member of an `all` rule died, and the rule was changed to `at_least: 2` of the same group. The others' violation had no verdict after 22 s.

**Cause.** The old search waits for the member. A later version [overtook](silent-member-holds-next-version.md) only if it lacked that member, though a count goes on without it.

**Fix.** A count overtakes too, once the old search has judged all that it can and some member's events have passed the change. Both then publish under one name, so the rest of the old version's time first becomes a `gap`. Otherwise readers would take its standing violation to last until the change. If the member returns, the old version's violations come under `RULE/via/MEMBER`.

**A wrong guess.** At first it overtook after 5 s of silence alone. A search over a pattern with no `size` was then still waiting for unknown members, and its last violation got no end.

**Cost.** That time stays a `gap` after the member's return, and so does the rest of a violation that stood when it fell silent.

`TestACountDoesNotWaitBehindTheAllRuleThatItReplaces` shows it for lists and patterns, with and without `for`.

## What the fix broke

A tester found that a report had 0 s of the count's standing violation, with no note. Both versions told readers how far the name had come, and the old one came first. After a seal its gap was also published again. A version that has made way now only lingers, like one that waits for a restart, and gives no more doubt. The same test checks the first, and `TestAnOvertakenVersionGivesItsGapOnce` the second.
