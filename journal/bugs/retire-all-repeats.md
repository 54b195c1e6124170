# An `all` rule dated a violation long after its evidence

An independent test of stalls retired a member that had been silent for 20 s, and got a second `proven` violation from then, citing an interval that had ended 20 s before. Each later change of the rule gave another.

Where a search starts or resumes, it accepts a witness that began earlier. It took a process's last event to be in force for ever, though its incarnation had ended.

Such a witness now needs every interval not to have been broken off before the moment. `TestAnIntervalThatWasBrokenOffIsNoEvidenceOfLaterTime` shows it, and the random stories of members require that no violation is dated after its evidence.
