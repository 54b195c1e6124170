# Fixed: a crowd that joined a violation stopped its shard's verdicts

A tester found it, at 29ccf4dc. 600 members with 30 KB each joined a violated `all` rule. The first guess was one verdict too large to save. In fact each set of members cited its whole witness, which made over 6 GB.

| Option | Why not |
|---|---|
| Cite only the joiner | A verdict must keep its own copy of what it cites. |
| Give brief sets no verdict, as clear ones get none | History would count the time as nothing. |
| Go by the number of members | A few large states do the same. |

A witness of 32 KiB or more is now repeated only about once a second while members change, and for the set that lasts, or if it has become proven. The brief sets between share one `gap`. A new set's report may wait a second or two. `TestACrowdThatJoinsAViolationIsNotCitedAtEachJoining` shows it.
