# A handover could leave part of a stretch as a gap

**Found by** `TestEveryKindOfRuleSurvivesManyHandovers` with 500 stories, in one of them (`count for`, seed 1045). Its judges step at very different moments. [A change of members just before an upgrade](upgrade-ends-reordered-group.md) showed it too.

**How it showed.** A count with `for` goes on without a late member, and publishes a `gap`. The judge dies before it has judged that member's backlog. Its heir, being slower, has the backlog in time, and finds one long stretch.
That stretch's first verdict is saved, so the fence dropped it. The time stayed a `gap`, where either judge alone reports it as violated. If the stretch had begun before the checkpoint and outlasted the gap, the rest was a `gap` too.

**Cause.** A stretch has one verdict, at its start, and the fence compared only that. It followed a stretch's end only past the saved verdicts.

**Fix.** The fence keeps the saved gaps of groups and stretches. Where the new judge's violation lasts into one, it publishes a late extension, which counts as time and not as a violation (`fence/regain.go`).
It leaves out what the old judge's own late verdicts cover, which was the objection to this fix. A late violation that outlasts the saved one gains the rest in the same way. A violation from before the checkpoint is found through the index by time, if its predicate's first verdict since then is a gap.

**A wrong guess.** The first form passed over anything shorter than epsilon, since two judges may date an end that far apart. Seed 1045 has whole gaps of 1.4 ms, so that now goes only for a part of one.

**What is left.** If the violation's own verdict has expired, there is nothing to cite, and the time stays a `gap`. It does too if the sixth release reported the violation anew at a change of rules, and then cut it at another, as that release alone would have left it.

**Tests.** `TestAStretchThatOnlyTheNewJudgeFollowsThroughAGapGainsThatTime`, and the totals in `TestAChangeOfMembersJustBeforeAnUpgradeLosesAndRepeatsNothing`.
