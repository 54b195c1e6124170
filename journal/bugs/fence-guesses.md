# The fence took news for a saved violation

**Found by** a review of the design, and then by seeded stories in which the sixth release's own program is killed and upgraded.

| What the new judge found | What the fence did | What it does |
|---|---|---|
| A proof of a violation that was saved as `possible` | Dropped it | Publishes it. A stretch's goes under `RULE/via/proof`, with the saved date. |
| A saved violation of a pair, twice in published time | Used the saved one up, and repeated it | Drops both |
| A late member's witness within epsilon of a saved one | Dropped it, and left its time a `gap` | Drops a late witness only if the same intervals are saved |
| A late extension of a saved witness | Dropped it for citing the same intervals, by reading | Drops it only if its time is saved |
| A group's witness that began or ended within epsilon of a saved one | The same | Drops it only if saved violations that are as certain cover all its time |

**Numbers.** Of 400 stories from the sixth release, 3 lost a witness. None of 800 does now.
Among judges that step at other moments and are changed several times in a story, 7 of 200 stories of counts had a hole or lost a witness's time with the slack of an epsilon.
Without it, one has two witnesses of one date, which the checker takes for a hole.

**What still has slack.** The fifth release's judge cites other witnesses and dates them differently, so without slack most of its violations would come twice. The same goes for a stretch under `for`, whose first witness is a matter of timing.

**A wrong guess.** The first form of the test demanded every citation of an undisturbed judge, and failed a quarter of the stories of counts. A judge that steps at other moments finds other members late, and rightly cites others. The test now asks that their time is violated.

**Tests.** `TestALateExtensionIsNewsUnlessItsTimeIsSaved`, `TestASavedViolationComesAgainOnlyWithANewProof`, `TestAnotherWitnessIsDroppedOnlyIfAllItsTimeIsSaved`, `TestTheSixthReleaseIsUpgradedWithNothingLostOrRepeated` and `TestEveryKindOfRuleSurvivesManyHandovers`.
