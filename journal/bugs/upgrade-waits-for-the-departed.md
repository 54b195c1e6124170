# After an upgrade, an `all` rule waited for a member that had closed

**Found by** an independent test of the operator's tools.

**How it showed.** Under the first release one member of a pattern closed, the rest violated the rule, and another joined. After the upgrade the violation was
never reported, and `status` waited for the closed member.

**Cause.** The first release began a new search for each set of members, and waited for all of them. The upgrade let members leave only the newest search.

**Fix.** The handover now opens every search whose group had patterns, and gives each member the departure that is known of it. It does so for the second
release's checkpoints too, which may hold such a search.

**Test.** `TestAMemberThatClosedBeforeAnUpgradeIsNotWaitedFor` in `internal/store/shard`, by both routes. **Cost.** None.
