# A storm that was behind did not fold, and a burst did

**Found** by an independent test of the system's limits, in the sixth release, and by the benchmark with slow messages.

**How it showed.** A cluster that had fallen behind published 430,000 unfolded violations for one second, which put it further behind.
And on the model load with messages of 2 ms, which has 91,000 likely violations a second, likely ones folded whenever the towers were held up for a tenth of a second and then caught up.

**Cause.** A rule counted only the second before its newest violation. One pair that was on time moved that second on, and the violations of all pairs that were further behind were never counted. It also remembered one storm, so two at different times took turns.
The burst did pass the rate for one second, but only by what the second before had lacked.

**Fix.** `core/storm.go` keeps the counts of the 16 seconds in which a rule last found violations, wherever those lie, and its last eight storms. A label may fold if some second that has it has passed the rate, as far as is counted.
For likely violations, that second may exceed the rate by what each of the three before fell short, but by no more than each had. So a rule that breaks out of calm folds after 100,000 as before, and one that was at 90,000 after 130,000.

A fold that cites a proof passes over most violations, and counted them by one sample. For a single busy pair each tenth of a second then counted double or not at all, so its storm lapsed by chance, and now took longer to begin again. `TestAStormTriesFewViolationsAndHidesNone` showed that. There is now a sample for each 1,024.

| Not chosen | Why |
|---|---|
| That allowance for every second | A storm's own first tenths then excused its next second, and it stopped folding for 0.4 s. So one that is on gets none. |
| The mean of 4 s | A storm out of calm would publish 400,000 verdicts before it folds. |
| Counts for all time that is not judged | A silent member keeps that open for an hour. Pairs that pass the same time over 16 s apart are counted apart, and each group is still held to the rate. |

**Tests.** `TestAStormFoldsHoweverFarItIsBehind` had 250,100 single verdicts for 250,000 violations, `TestStormsOfTwoTimesBothFold` 300,250 where 200,000 are due, and `TestABusyRuleMayCatchUpWithoutFolding` had folds at a mean of 83,000 a second.
