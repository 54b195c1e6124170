# The wait before verdicts were proposed again had no bound

A tester read it in 29ccf4dc. It was never seen on real nodes, where a long loss of proposals also ends the term.

**Cause.** The wait doubled at each lost batch. So after a minute of losses within one term, verdicts could be as late again.

**Fix.** It ends at 3 s, beside the allowance for a slow link. `TestBatchesAreProposedAgainSoonHoweverManyWereLost` shows it.

**Cost.** A long stall may put some more repeated batches in the log.
