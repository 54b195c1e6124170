# Open: a restart that is saved late has its first violations dated late

**Found by** [a second reader](tests-changed-at-the-switch.md). The oracle's test of handovers had stopped letting time pass during a restart, so as not to meet it.

**How it shows.** b closes at 100 ms and restarts at 101, and that is saved 6 s later. It clashes with a from 102 to 109, by bounds of 0.1 ms. The verdict is `proven`, cites the right states, and is dated 120.
Under `for: 5ms` it is only `possible`. A listed pair has a `gap` from 100 to 120, and a pair of a pattern has no span there.

The contract lets a date be out by the clocks' uncertainty, which this is a hundred times.

**Cause.** What begins just after a close must not wait for ever. So after 5 s, or 1 s in a history, the process's watermark moves on by four epsilons, and a return's labels are raised to that.
The old judge did the like only after `max_silence`.

**What holds.** In 180 stories with such returns the oracle found no missed violation, none in `clear` time, and no false proof. 122 of them had a wrong date.

**Test.** `TestARestartThatIsSavedLateKeepsTheDatesOfItsViolations`. No fix was tried.
