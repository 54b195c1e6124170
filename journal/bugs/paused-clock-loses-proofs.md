# An unmeasured clock loses its proofs after a pause and a step

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** A virtual machine paused for 2 s, and a reported step then set its clock right. None of 10 overlaps of 200 ms was proven, against all at 29ccf4dc.

**Cause.** [Proofs allow for steps that only arrivals excuse](reported-step-excused.md).

**It is a limit.** These two leave the same readings, step and arrivals:

1. The clock stands for 2 s, and is later stepped right.
2. The clock is right, and its path begins to lag by 2 s. It later steps 2 s ahead.

In the second, states 1.6 s apart were proven at 29ccf4dc. A measurement, an `offset` or a restart brings the proofs back.

**Second opinion.** Agreed, a limit: while the clock is unmeasured and no message links the senders, the two leave the same evidence, and the proof that the first asks for is false of the second.
