# Open: a member's leaving ends the doubt that its message showed

Attacking [the fix for a second bad clock](bug-second-fault-ends-doubt.md) found it. A measured member's message shows that an unmeasured one is 300 ms slow. Once the sender leaves the pattern's group, the slow one is trusted again. A trace with no arrivals then has a false `proven` violation.

**Cause.** A dispute concerns only the predicates that have both ends, even where it is known which is wrong.

**Left to try.** Make such a message evidence about that one clock, for all its predicates, which a timely message from any measured process ends. No fix was built.

`TestASenderThatLeavesAcquitsNoSlowReceiver` shows it.
