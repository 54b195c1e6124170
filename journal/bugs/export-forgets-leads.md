# An export by time still forgot most evidence against a clock

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** A clock's readings had come 200 ms ahead of their arrival, or it had been measured 100 ms out, before its path slowed. Or arrivals had excused a step of 2 s.
`check` on a later export then gave false proofs, or called true overlaps `clear`. A step back that was undone within the export cost true proofs.

**Cause.** [`doubt`](export-forgets-skew.md) held only standing steps and early messages.

**Fix.** It also has `ahead`, `gained`, `out_lo` and `out_hi`.

**What failed.** At first `ahead` changed nothing: a memo left it out until a frame had arrived.

**Test.** `TestAnExportByTimeProvesNothingThatEarlierEvidenceForbids`.

**Cost.** More exports have `doubt`, which older releases refuse.
