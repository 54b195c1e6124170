# A failed message delayed a good alert, or hid one

An independent test of the connectors found both.

- A good episode shared a message with one that the receiver refuses. It then waited behind all 40 that had been refused before, for 53 s, since those that had failed longest ago went first.
  Those that have failed least often now do, counting up to three. With no such cap, a test of the fix showed that an episode from a long outage waited for refused ones to fail as often. `TestAnEpisodeThatFailedInCompanyGoesBeforeThoseThatAlwaysFail` shows it.
  A later test of the connectors showed that such an episode then tied with 60 refused ones, and waited 65 s. Answers of 400, 403, 409 and 422 now count first, as `TestAnEpisodeThatFailedOnlyInAnOutageGoesBeforeRefusedOnes` shows.
  If a receiver turns episodes down with an outage's status, they still take turns.
- A receiver took a resolution but answered too late, and the predicate was violated again before the retry. The episode counted as firing and known, so nothing was sent until the next repeat.
  An episode in a failed message is now sent again, whatever becomes of it. `TestAViolationFiresAgainAfterAResolutionThatMayHaveArrived` shows it.

Neither fix has a cost.
