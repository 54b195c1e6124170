# An `all` rule stalled if one member showed a setback of the cluster's time late

**Found by** an independent test of [the fix for such setbacks](cluster-time-goes-back.md).

**How it showed.** The nodes were an hour fast, and were set right. One member of an `all` rule over a pattern had been quiet for a second. The rule gave no more verdicts, and waited for nobody.

**Cause.** A search that has not come as far as the new time begins again where it stands, and one that is past it must first go back. `setbackOf` told them apart by the newest label of any member.
The quiet member's was still the old time's, so the search began again an hour ahead. It had then decided nothing, which barred every later try.

**Fix.** A search that is past the member which has fallen begins again only by going back, and waits for the others to fall.

**Test.** `TestAGroupIsJudgedWhenOneMemberShowsTheSetbackLate`. On real nodes, members that were slow, cut off or restarted across the step all had their three violations reported. The fix has no known cost.
