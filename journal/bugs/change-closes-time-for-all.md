# One team's change had another team's events refused

**Found by** an independent test of the clients.

**How it showed.** Two towers started with their link down, and clashed. Another team changed its own rule. When the link came back 70 s later, the towers got `too_old`, and the clash was never reported.

**Cause.** When a rule that had ended was dropped, one floor rose for every process that had yet to begin. Other shards were told the same label.

**Fix.** Time is closed only for the names and patterns of the rules that ended (`core/closed.go`). Shards still send each other just the label, so nothing changed between nodes: each knows every version, and works out whom it concerns.
It notes that when it is given the version, since a shard whose senders are all cut off never takes it up. Past 65,536 names or 1,024 patterns, the old floor rises.

**Test.** `TestADroppedRuleClosesTimeOnlyForItsOwnMembers`.
