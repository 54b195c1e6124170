# Open: a count waits behind the `all` rule that it replaces

A tester found it, and 29ccf4dc has it too. A member of an `all` rule died, and the rule was changed to `at_least: 2` of the same group. The others' violation had no verdict after 22 s.

**Cause.** The old search waits for the member. A later version [overtakes](bug-silent-member-holds-next-version.md) only if it lacks that member, though a count would go on without it.

**Left to try.** Let a count overtake too. Both versions would then publish under one name at once, so the old one's standing violation must first be ended, or readers would take it to last until the change. No fix was tried.

`TestACountDoesNotWaitBehindTheAllRuleThatItReplaces` is expected to fail.
