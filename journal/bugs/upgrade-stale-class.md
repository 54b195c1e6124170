# After an upgrade, a large group called a violation clear

**Found by** an independent test of the operator's tools.

**How it showed.** In a `pairs` group of 20, one process came to match another whose state was set under the first release. The pair stayed `clear`.

**Cause.** A large group files each member's open interval by the class of its state. The first release could not class some conditions, and saved "never
matches". The second could, so it cast no doubt, but it kept the saved class.

**Fix.** When the present judge takes over either release's checkpoint, it classes each open interval again, and announces those that changed. That also mends
a cluster that had already passed through the second release. Verdicts that it published meanwhile stand.

**Test.** `TestAStateFromBeforeAnUpgradeStillMatches` in `internal/store/shard`, by both routes. **Cost.** One lookup for each member, once.
