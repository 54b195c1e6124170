# A member's leaving ended the doubt that its message showed

Attacking [the fix for a second bad clock](second-fault-ends-doubt.md) found it. A measured member's message showed that an unmeasured one was 300 ms slow. Once the sender left the pattern's group, the slow one was trusted again. A trace with no arrivals then had a false `proven` violation. A fast sender whose receiver left was alike.

**Cause.** A dispute concerns only the predicates that have both ends, even where it is known which is wrong.

**Fix.** When a narrowly measured member leaves, each of its open disputes becomes a conviction of the other end, for that rule and its next versions. The clock's moves or bounds end it. So does a timely message the same way between it and any member that has no conviction.

**Cost.** While a clock is convicted its rule reads each of its events, or each of the group's if it is fast. A chain ends no conviction, nor does a message between two convicted clocks, unless the whole group is convicted. So clocks that are slewed right unmeasured can stay in doubt.

**Other changes of a group.** The doubt also ended if a change of rules took the measured member out, or if the wrong clock's process left and returned without it. On a real node, the first gave a false proof under a count and an `all` rule.
A change of rules now convicts as a leaving does, and a process keeps its conviction while it is away. If the measured member is there when it returns, their dispute takes over, since more can end that.
`TestNoChangeOfAGroupAcquitsAClock` shows it. A clock that was set right while it was away is in doubt until its next timely message or measurement, as one that had stayed is.

**Exports and backtests.** A tester found that `check --from` gave `clear` for a later time, since the leaver is not among its events. A process's first event now carries its convictions (`doubt.shown`), and an early message says which end it spares.
Only the latest conviction under each rule is remembered. See `TestAnExportKeepsTheDoubtThatALeaverShowed`.

**Several shards.** A tester found that a backtest still gave `clear` in 11 of 12 groups, where the wrong clock's home was not the shard that judged the rule. Only the home was asked.
Every shard is asked which processes it has, and now also answers with the convictions of those that it copies. That costs a look at each copy for each question about the past. See `TestAnExportKeepsTheDoubtThatALeaverShowedInAnotherShard`.

**One slow frame.** The same tester held up the frame with the witness's last message by 100 ms. A dispute kept only its latest message, whose ends were both coarse, so nobody was convicted: 12 of 12 groups were `clear` over a true overlap.
A dispute now remembers its last witness and where that stood, at a cost of two numbers in the checkpoint. Only convictions use it, since the witness may have gone wrong since, and a count must not spare it. See `TestASlowFrameOfItsWitnessAcquitsNoClock`.

**Left in backtests, exports and copies.** If the message lies before the range and the witness leaves within it, the conviction has to be made anew. That fails if the wrong clock's home never had the witness's events, or if the last message was in a slow frame.
The second also holds for a shard that begins to copy the process then. A group whose members change reads a summary, which knows the witness only of the first and last messages, and of those that were saved one by one. That was seen on a real node, with carried bounds at both ends.
`TestABacktestKeepsTheDoubtOfAWitnessThatLeavesInItsRange` shows the first, and was expected to fail.

**What is left.** The doubt still ends if the leaver was not narrowly measured. Say that c's message reaches a 300 ms early, c leaves, and a and b hold at equal readings. Nothing measures them, and their frames take over 300 ms or have no arrivals.

1. c was fast. a and b made a violation, and to keep the doubt would hide theirs for ever.
2. a is slow. They never met.

The evidence is the same. Only `possible` would be true of both, and with arrivals a slow clock's proofs are already withheld. So the false proof takes a fast clock whose frames are as late, a false `offset`, or a trace with no arrivals.
A change of rules also misses a message that is saved after it, for the time before it applies.

**Second opinion.** The two worlds do leave the same evidence. But since one answer is true of both, this is a bug and no limit, and it keeps its row and its test.

**Not built.** To mark the clock bad for all rules would be simpler. But one measured outsider would then put in doubt a whole fleet whose clocks agree with each other.

`TestASenderThatLeavesAcquitsNoSlowReceiver` and `TestAMeasuredMemberThatLeavesAcquitsNoClock` show the fix, and `TestAnUnmeasuredMemberThatLeavesAcquitsNoClock` the case that is left.

**Cost of keeping the doubt past a slow frame.** In 2 of a tester's 600 stories, a witness that had itself gone fast on a slow path wrote to a good clock and left, and that clock stayed `skew`. The same change ended 12 false `clear`s there, so it was kept.

## Ended by the new judge

A drag belongs to the receiver, whoever leaves. In `internal/testbed/scenario/testdata/clocks/known.txt` the states at equal readings are `possible`, and those 300 ms apart are `uncertain`, under a count and under pairs.
A fast sender whose frames are as late leaves the events of a good clock. Its receiver has the sign, and it has none: that is the first limit of an unmeasured clock, and its `clear` says `declared`.

**Second opinion.** The evidence is the same: a clock that is 300 ms fast with frames 300 ms late, and a right one with prompt frames whose receiver is 300 ms slow. `uncertain` would be true of both.
But the sender's own events are those of any good unmeasured clock, so it is the assumption of a declared epsilon, and its `clear` says so.
