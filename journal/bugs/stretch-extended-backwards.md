# Fixed: a stretch that a late member began got two verdicts

A tester's random backlogs found it, at 29ccf4dc too. Under `at_least: 2` and `for`, a holds from 1 s, b from 2 s and c from 3 s. If b's events come 7 s late, the one stretch is `proven` at 3 s, and again at 2 s under `RULE/via/b`. Both are true, but one is promised.

**Cause.** The count goes on without b, and reports the stretch. The retrial on b's return finds the earlier start, and reports it as a stretch of its own.

**Fix.** The first verdict is due before b returns, and to drop the second would lose the earlier start. So the time that it adds is saved as [an extension](violation-cut-at-silence.md).

**Cost.** A follower keeps the later date. Reads by time and reports have the true one.

`TestAStretchThatALateMemberBeganGetsOneVerdict` shows it, and the true-time test now rejects any two verdicts whose stretches overlap.
