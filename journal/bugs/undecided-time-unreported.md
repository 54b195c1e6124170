# Fixed: reads did not say that an ended version's time was undecided

**Found by** fresh seeds of `TestNoVerdictComesBehindAFrontier`: 1246, and then 17 of 5,000.

**How it showed.** After a change of a rule's condition, a read or report of some time had neither a verdict nor a note that it was undecided. The verdicts came later, violations among them.

| Cause | Fix |
|---|---|
| An `all` rule's old version that a new one had overtaken counted as over, though it still waited for a silent member. | It stays out of the status, and its frontier gives the undecided time. |
| A version counted as over if its missing members had all ended, even while it had seconds of saved time to work off before it lacked any. | It is over only once it has come to where it lacks one. |
| A version that is queued behind another has no frontier, and the one before covered its time only if it had all the same members. | Under `all` it always does. |
| A pair was decided once its marks reached a member's leaving, before the matches of that last instant were tried. | It is undecided until the saved states after the leaving are judged. |

**What remains, by design.** A version that waits only for processes which have ended, or never began, is not shown as undecided. Nor is a pair during the 5 s in which a leaver may return.
A group's frontier names its present members, so a read for a process that joins later in the undecided time has no note.

Such a waiting version may also publish its last `clear` span a second late, and a pattern's first member may come late. By those two the test still fails 4 of 1,200 fresh seeds (800051, 800158; 800097, 801132).

**The test was too narrow.** It held a group's verdict only to a frontier with the same members. So it passed most of these, and failed only if a later version happened to have those members.
It now holds every verdict of an `all` rule or count to all the frontiers of its rule.

**Tests.** That one, with six of the seeds, and `TestTimeThatAnEarlierVersionAwaitsIsUndecided`.
