# Fixed: a backlog that overlapped a forgotten partner got no verdict

A tester of the core had it as a lead at 70e4bbc4, and that tester's checker showed it with `--retain 2s`.

A pattern's member sent events from a time in which another was a member, after that one had left and been forgotten. The pair was never formed, so followers and alerts got nothing, not even a gap. A count lost its witness in the same way.

**Fix.** The evidence is gone, so the violation cannot be found. Each rule's group now keeps up to 64 periods in which it had members that are forgotten. A member that joins within them gets a `gap` of its own, under `RULE/via/*/SHARD`. The shard's one span for all forgotten names would have alerted for every late process, whatever the rules. That is used only for names that an earlier release forgot.

**Cost.** The gap is published at the member's first frame. Unless that is also its last, each later period gets a gap, which may be after the member has left. The first fix kept one span for a group, and a tester showed that it doubted the time between two members.

`TestABacklogThatOverlapsAForgottenPartnerGetsAVerdict` shows it.
