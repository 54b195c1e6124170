# Violations lay in clear time after fast clocks restarted

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** Two senders 0.8 s fast restarted at once with right clocks. The first 4 or 5 of 10 true overlaps lay in `clear` time.

**Cause.** [The fix for a shared step back](shared-step-back.md) asks whether the partner went back too, and sees only its ready events. A new incarnation's events wait for word of the old one.

**Fix.** None more was needed. They wait only if the old run has not ended, and time that two such runs both report has since become a `gap`, under `RULE/via/NAME/run/N`.

**Test.** `TestTimeThatRestartedClocksPassAgainIsNotLeftClear`, with and without an end to the old runs.
