# Holes in a predicate's verdicts

Three independent tests each found time that no verdict covered.

A pair skipped the time between a member's close and its return without saying `ended`, if the return was saved before the partner's events. It now says so wherever it pauses. `TestAPairSaysThatItEndedThoughItsMemberHasAlreadyReturned` shows it.

A violation that began in a fold and outlasted it was in no verdict after the fold. It is now published from its own start, for pairs and `all` rules, and in a storm that goes on it begins the next fold. At first that was done only for one of over 100 ms. `TestAViolationThatLongOutlastsItsFoldIsReported` and `TestABriefViolationThatOutlastsItsFoldLeavesNoHole` show it.

In a large group, a returned member's pair assumed that its name had verdicts up to that member's close, and so an earlier return of the partner lost its spans. That is now assumed only if the clock went back. `TestALargeGroupCoversAReturnThatArrivesAfterThePartners` shows it.
