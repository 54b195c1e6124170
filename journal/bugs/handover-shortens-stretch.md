# Open: a handover can leave part of a stretch as a gap

**Found by** `TestEveryKindOfRuleSurvivesManyHandovers` with 500 stories, in one of them (`count for`, seed 1045). Its judges step at very different moments. None of over 1,300 stories from the sixth release showed it.

**How it shows.** A count with `for` goes on without a late member, and publishes a `gap`. The judge dies before it has judged that member's backlog. Its heir, being slower, has the backlog in time, and finds one long stretch.
That stretch's first verdict is saved, so the fence drops it. The time stays a `gap`, where either judge alone reports it as violated. It is never `clear`.

**Cause,** by reading. A stretch has one verdict, at its start, and the fence compares only that. It follows a stretch's end only past the saved verdicts.

**Weighed, and not tried.** The fence could owe a late extension when the new judge ends a stretch later than the saved one. A takeover from the fifth release has every event in time, so it would then owe one for most saved gaps, beside the old judge's own late verdicts.

**Test.** `TestAStretchThatOnlyTheNewJudgeFollowsThroughAGapGainsThatTime`.
