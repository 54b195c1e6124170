# Partly fixed: a member's leaving ends the doubt that its message showed

Attacking [the fix for a second bad clock](bug-second-fault-ends-doubt.md) found it. A measured member's message showed that an unmeasured one was 300 ms slow. Once the sender left the pattern's group, the slow one was trusted again. A trace with no arrivals then had a false `proven` violation. A fast sender whose receiver left was alike.

**Cause.** A dispute concerns only the predicates that have both ends, even where it is known which is wrong.

**Fix.** When a narrowly measured member leaves, each of its open disputes becomes a conviction of the other end, for that rule and its next versions. The clock's moves or bounds end it. So does a timely message the same way between it and any member that has no conviction.

**Cost.** While a clock is convicted its rule reads each of its events, or each of the group's if it is fast. A chain ends no conviction, nor does a message between two convicted clocks, unless the whole group is convicted. So clocks that are slewed right unmeasured can stay in doubt.

**What is left.** The doubt still ends if the leaver was not narrowly measured, if a change of rules takes it out, or if the wrong clock's process itself leaves and returns later. In the first case the leaver may have been the wrong one, and to keep the doubt would hide a good clock's violations for ever. The others need the conviction to be kept with the process.

**Not built.** To mark the clock bad for all rules would cover those two. But one measured outsider would then put in doubt a whole fleet whose clocks agree with each other.

`TestASenderThatLeavesAcquitsNoSlowReceiver` and `TestAMeasuredMemberThatLeavesAcquitsNoClock` show the fix, and `TestAnUnmeasuredMemberThatLeavesAcquitsNoClock` the first case that is left.
