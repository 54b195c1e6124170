# Open: a handover can leave a moment with no verdict

**Found by** `TestUpgradeToAnotherJudgeUnderLoad`, once in about 20 upgrades on an overloaded machine. Nothing was said of a pair for 138 µs between two `clear` spans.
That test does not excuse it, so it can fail by chance.

**A cause.** Two judges may date one violation's end a little apart. The fence restates a violation that outlasts the saved verdicts, but only by over epsilon (`unsaidUpTo`), so as not to repeat it. Nothing covers a shorter rest.
`TestAViolationThatJustOutlastsTheSavedVerdictsLeavesNoHole` shows that. It was not shown to be the cause of the live run's hole.

**The likely cure,** not tried: publish the rest as a `gap`, as is done for a fold that the fence cuts. To begin the next span earlier would call time `clear` in which the new judge found a violation.
