# A topology's row was dropped if its first value began with `#`

An independent test of the clients found it. Under `ticket,source,target`, the row `#101,t1,t3` was a comment, and `check` exited 0 on a true violation. CSV writers do not quote such a value.

**Cause.** Comments were dropped before the header was known.

**Fix.** Where the first column names no process, a comment that would pass for a row is refused, with its line. `#` and a space still make a comment.

`TestARowWhoseFirstCellLooksLikeACommentIsNotDroppedInSilence` shows it.

A test of the fix found the same in a header: `#id,source,target` above processes that are named by numbers. That is refused too (`TestACommentThatHeadsTheLastTwoOfThreeColumnsIsRefused`).
A line such as `#,source,target,km` above rows of only three values is still a comment, since it names just those three.

**Cost.** In such a table, a row that was commented out in another way must be changed.
