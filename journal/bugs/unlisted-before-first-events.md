# Fixed: no verdict for a member that began late and was unlisted meanwhile

**Found by** an independent test of changes of rules, in one story.

**How it showed.** An `all` rule or count lists c, whose first events are 15 s late. A change at 5 s takes c off the list. When the events came, the violations before 5 s were reported as `late`, and the rest of that time had no verdict.

**Cause.** A group has no spans before its listed members have begun, so the main pass began at the change. Late passes had no spans at all.

**Fix.** A late pass publishes the spans of that skipped time, under its own name.
The first form went by the member's absence, and so missed one that a pattern still names. Running the tester's story again showed that.

| Option | Why not |
|---|---|
| The main pass judges that time without the member | The usual reason for such a change is a mistyped name. All the time before would then have `gap`s and alerts, for a group that never existed. |
| One late `gap` for all of it | Most of it is known to be clear. |

**Test.** `TestAGroupsTimeHasVerdictsIfAMemberBeginsLateAndIsUnlistedMeanwhile`.
