# History mixed groups that share their first four members

A tester found it in Chromium, at 29ccf4dc. A row of 2 violations listed 7, after a ninth member had joined.

**Cause.** A link named a predicate by its rule and first four members.

**Fix.** A wider group's link also has a hash of all its members. Older links to such groups list no verdicts until the row is chosen again.

Shown by `TestHistoryKeepsGroupsWithTheSameFirstMembersApart`.
