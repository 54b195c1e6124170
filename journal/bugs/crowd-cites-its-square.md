# Fixed: a crowd that joined a violation stopped its shard's verdicts

A tester found it, at 29ccf4dc. 600 members with 30 KB each joined a violated `all` rule. The first guess was one verdict too large to save. In fact each set of members cited its whole witness, which made over 6 GB.

| Option | Why not |
|---|---|
| Cite only the joiner | A verdict must keep its own copy of what it cites. |
| Give brief sets no verdict, as clear ones get none | History would count the time as nothing. |
| Go by the number of members | A few large states do the same. |

A witness of 32 KiB or more is now repeated only about once a second while members change, and for the set that lasts, or if it has become proven. The brief sets between share one `gap`. A new set's report may wait a second or two. `TestACrowdThatJoinsAViolationIsNotCitedAtEachJoining` shows it.

## It came back with the new judge

That was the fifth release's cure, and the new judge had none: each joining ended the witness, so 600 joiners cited 180,300 states. A tester's script for the old bug found it.

| Option | Outcome |
|---|---|
| The `gap` for brief sets again | Not built. It calls time uncertain in which the violation is known to go on. |
| Let folds cross joinings | Not built. A fold ends with its window or after 100 ms. |
| **In a group of over 64, a witness stands for a joiner** | Chosen. It does until the second is over, the joiner's first state ends, or the joiner is in doubt. One that does not satisfy the rule ends it at once. A proof is still sought at each joining. |

300 members that join 5 ms apart cited 45,150 states, and now cite 2,912. The first 64 account for 2,080 of those. The script with 600 states of 30 KB passes on three nodes.
The tests are in `counts/joiners_test.go`. Members that leave are [another case](leavers-cite-the-rest.md).

**First try.** To find the joiners from their stays, with no state of its own. A joining that is reported late would then have ended a witness where no candidate follows, so the pass notes those that it has met.
