# A clock that was set right stayed in doubt over an old message

An early message had come to end only once its bad clock had moved. An independent test of that fix left pairs `uncertain` for good, and missed their violations, in three ways:

- The message had expired by the time that the clock was set right. The test for a move read its two events.
- The frame before a reported step was late. The step was sized by the arrivals around it.
- A rule was added after the step. A step counted only at the receiver's next event. This one is older than the fix.

A dispute now keeps what it needs of a bad end. Each unmeasured process keeps its last 16 steps, and those since a message are summed whenever it is in dispute.
`TestAClockThatIsSetRightEndsTheDoubtOfAnOldMessage` and `TestANewRuleTakesUpNoDisputeThatAStepHasEnded` show it.

At first any steps back of the sender counted. Another independent test showed that those of a good sender, which only undid its drift, then cleared a slow receiver, with false proofs.
They now count only if arrivals had shown the sender's lead at the message, and show less since (`TestStepsOfTheGoodClockEndNoDoubt`).
The same test then showed that steps which undid drift still added up, and that a correction was forgotten among many tiny steps, or by a shard that began to copy the clock. So steps count only from the last frame
that showed the whole lead, the smallest are the first to be merged, and the summary's dispute ends too (`TestOnlyStepsThatTakeAwayTheLeadEndADispute`).

The fix had also left chains out: one that came early while either clock counted as bad was taken as explained, and the pair was `clear` once arrivals had excused that clock.
Such chains are now followed, unless arrivals show that the clock has leapt (`TestAStepThatArrivalsExcuseExplainsNoChain`). That costs searches while an unmeasured clock is in doubt, and the steps take up to 400 bytes a process.
