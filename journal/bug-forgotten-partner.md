# A backlog that overlaps a forgotten partner gets no verdict

This is open. A tester of the core had it as a lead at 70e4bbc4, and that tester's checker shows it with `--retain 2s`.

A pattern's member sends events from a time in which another was a member, after that one has left and been forgotten. The pair is never formed, so followers and alerts get nothing, not even a gap.

**Cause.** The evidence is gone, so the violation cannot be found. But the time could be published as lost. That needs the time in which each rule had members that are now forgotten, and a shard keeps only one span for all of its forgotten names.
To go by that would alert for every late process, whatever the rules. No fix was tried.

`TestABacklogThatOverlapsAForgottenPartnerGetsAVerdict` shows it.
