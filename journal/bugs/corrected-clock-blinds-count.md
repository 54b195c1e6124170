# Fixed: a clock that was stepped right left its partners in doubt

A tester found it, and [the fix for a second bad clock](second-fault-ends-doubt.md) made it. An unmeasured member started 300 ms slow, heard two others, and was stepped right. Their violation of a count was then only `skew`, for ever.

**Cause.** The step looked like a clock that went wrong to meet its partners, so the disputes stayed open, and the count blamed both ends of each.

**Fix.** A count spares the partner once the other end's steps make up the whole lead, if that end's arrivals are then prompt or the partner has fine bounds. The dispute stays open, since ending it would trust a clock that steps back to its error.

**Cost.** Suppose that the partner is the one that is fast, the other then steps as far, and the frames of both are delayed by at least that much. The evidence is the same, and the partner is trusted. So is one whose `offset` is false. A trace with neither arrivals nor offsets keeps both in doubt.

`TestAClockThatIsSteppedRightLeavesNoDoubtOnItsPartners` shows it.

**Second opinion.** The trust adds no new limit. Its twin needs an unmeasured clock whose lead is hidden by late frames, or a false `offset`, and either is trusted when there is no message at all.

## Coarsely measured clocks

A tester's random search found the same with a clock that was measured to within 8 ms, began 15 ms slow and was stepped right. It has neither arrivals nor a fine partner to show that it was the wrong one.

| Fault | Now |
|---|---|
| Its partner stayed blamed. | The partner is spared if, beside the group's other clocks, the bounds at the message put the error on the clock that stepped. The cluster's time would not do, since wrong nodes make the opposite case look the same. |
| With that fix, a dispute could blame nobody and still open a window, which put the whole count in doubt. | It opens none. |
| With no message, a step that one member was too coarse to show put the whole count in doubt. Earlier builds had that too. | If nothing else explains a window, the count blames the clock that stepped. |

In 2,000 random stories, 101 counts stay in doubt to the end instead of 110, and none has a new false verdict. Nearly all that remain have nodes whose clocks are wrong, or unmeasured senders on slow paths.
One of those was reported with this bug. Its nodes were 20 ms slow, so two prompt members seemed to be ahead and their offsets false. With right nodes, the partner that sent them timely messages may then be as far ahead, so it stays blamed.

**Second opinion on that story.** The twin holds for the doubt on that partner: the quickest messages to it took 31 ms or more, which hides a lead of 20 ms.
It does not cover all that was lost. The two prompt members overlap for over 60 ms, and messages both ways tie them to within 36 ms, so they met in either world. That violation is only `skew`, which is [the open bug of a count that ignores round trips](good-clock-blamed.md), and no limit.

**Cost.** A partner that is wrong by less than half of both ends' ranges can be trusted again, as it is when there is no message. The tests are in `coarse_corrected_test.go`.
