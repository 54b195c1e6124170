# Holes in a predicate's verdicts

Three independent tests each found time that no verdict covered.

A pair skipped the time between a member's close and its return without saying `ended`, if the return was saved before the partner's events. It now says so wherever it pauses. `TestAPairSaysThatItEndedThoughItsMemberHasAlreadyReturned` shows it.

A violation that began in a fold and outlasted it was in no verdict after the fold. One that lasts over 100 ms is now published singly, from its own start, for pairs and `all` rules. `TestAViolationThatLongOutlastsItsFoldIsReported` shows it. A shorter one may still pass its fold's end, since publishing each would undo the folding.

In a large group, a returned member's pair assumed that its name had verdicts up to that member's close, and so an earlier return of the partner lost its spans. That is now assumed only if the clock went back. `TestALargeGroupCoversAReturnThatArrivesAfterThePartners` shows it.
