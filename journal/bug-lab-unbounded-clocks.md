# The slower mode may win, with no warning

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** A lab scenario has `bounds: 0s`. The slower mode may win, with no warning.

**Cause,** from reading. `history.lasted` rejects lulls shorter than the clock error, and `Compare` ignores the range.

**Left to try.** Name no winner that `true_ms` contradicts.

**Test.** `TestUnboundedClocksNameNoWrongWinner` in `internal/lab/experiment`.
