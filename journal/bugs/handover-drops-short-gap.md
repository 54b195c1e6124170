# A handover left out a gap of under epsilon after a violation

**Found by** `TestEveryKindOfRuleSurvivesManyHandovers` with fresh seeds (`count`, seed 2051).

**How it showed.** The old judge had a member in time and published a witness. Its heir lacked that member, and had a gap there. The gap was dropped, so the witness seemed to stand for 1.4 ms after its end.

**Cause.** The fence holds back a short span that would end a saved violation, in case the new judge is about to find that with a later date. Only the fifth release's dates differ so.

**Fix.** It does that only behind the fifth release's verdicts.

**Test.** `TestAShortGapEndsASavedViolationThatTheNewJudgeLacks`.
