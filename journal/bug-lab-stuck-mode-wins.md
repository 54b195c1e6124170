# The stuck mode may win on recovery, with 0 ms

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** One lab mode never converges. The stuck mode may win on recovery, with 0 ms.

**Cause,** from reading. `history.recoveries` counts a harmless fault as an uncensored 0.

**Left to try.** Censor recoveries that reach no legitimate state.

**Test.** `TestAStuckModeIsNeverAhead` in `internal/lab/experiment`.
