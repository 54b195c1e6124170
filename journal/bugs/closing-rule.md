# A restart changed verdicts that were already published

**Found by** an independent test of restarts.

**How it showed.** A `pairs` rule over 19 members lost a pattern, and then had its epsilon changed. After a checkpoint, a member returned and another sent a
backlog. Replicas that restarted from that checkpoint gave about 2,900 of 4,900 verdicts under other cursors.

**Cause.** A checkpoint saved the names and patterns of a rule's closing version, but not its scope. The zero scope is `neighbours`, whose group includes every
name. The restored judge therefore kept a member that the live one had let go, and closed the old version at another time.

**Fix.** The scope is taken from the rule's own terms, which were always saved. So checkpoints of the second release are mended too, when the present judge
takes them over. The frozen judge keeps the fault, since it must repeat what that release did.

**Test.** `TestARestartKeepsAllOfAClosingRule` in `internal/store/shard`. **Cost.** None.
