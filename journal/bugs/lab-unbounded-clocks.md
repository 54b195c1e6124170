# The slower mode won on unbounded clocks

**Found by** a tester, at 29ccf4dc.

**How it showed.** A lab scenario has `bounds: 0s`. The slower mode may win, with no warning.

**Cause.** `history.lasted` rejects lulls shorter than the clock error, and `Compare` ignores the range.

**Fix.** A short lull counts if a fault truly struck in it, whatever the clocks' error. That alone took the figure from 39.8 ms to 1.43. A winner also needs its mean range wholly below the other's, and a lead by the true clock.

**Test.** `TestUnboundedClocksNameNoWrongWinner` in `internal/lab/experiment`. `TestFiguresAndWinnersAgreeWithTheTrueTrace` in `internal/lab/sim` then found two more misses of the range, in 1,500 scenarios. The margin allowed for one step of a clock where several overlapped. And it was 0 if the only conflict seemed to lie in uncertain time before the run.

**Cost.** With `bounds: 0s`, or on the live engine, a lead within the clocks' error has no winner.
