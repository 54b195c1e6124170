# `check` judged an `all` rule before it had read all members

**Found by** a test written for [`check` on exported events](check-differs.md).

**How it showed.** Logs were joined end to end, and those in the first block of the file already made up the rule's `size`. `check` then reported a violation that a member further down ruled out.

**Cause.** A group that had its `size` was judged at once, as in a cluster. But a size is only the least number of members.

**Fix.** In a trace, an `all` rule over a pattern waits for the end of the file whatever its size, as the docs say.

**Test.** `TestAGroupAwaitsMembersFurtherDownTheFile`.

**Cost.** Such a rule's verdicts come at the end of the run.
