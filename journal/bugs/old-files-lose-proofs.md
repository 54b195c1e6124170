# Recent files from before the upgrade lose their proofs when judged again

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** A trace ten minutes old was sent to 29ccf4dc, which proved its violation. After the upgrade the verdict stands, but `check` on its export and a backtest say `possible`.
So does the cluster, if the file goes through an old node to a new judge.

**Cause.** 29ccf4dc did not record that events came [from a file](slow-clocks-pass-for-a-history.md).

**It is a limit.** These two leave the same saved events, with the same `arrived`:

1. Right clocks record an overlap of 1 s, and `send FILE` brings it ten minutes later.
2. Clocks that are 600 and 602 s slow record states that lay 1 s apart, and post their backlogs.

The second is the false proof that the mark was made to end, so `possible` is the only answer that is true of both.

**Weighed.** Marking live frames instead would make all old ones histories, and give every old slow clock its false proofs in each backtest.

**What users can do.** `check` on the file itself has no arrivals, and keeps the proofs. Send new files once every node is upgraded.

**Second opinion.** Agreed, a limit: nothing that was saved tells the two apart, and the proof that the first asks for is false of the second.
