# Scenario keys did not do what the manual said

**Found by** a tester, at 29ccf4dc.

**How it showed.** `trials: 150000` was refused, though the limit is 200,000. A `ring` took a `degree` and ignored it.

**Cause.** `trials` had a second, lower limit of its own. Only `geometric` reads `degree`.

**Fix.** There is one limit, and other topologies refuse `degree`. A scenario that has it there must drop it.

**Test.** `TestWhatIsAcceptedIsWhatTheManualSays` in `internal/lab/scenario`.
