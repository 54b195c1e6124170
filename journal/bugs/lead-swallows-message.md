# An early message was forgotten with the lead that explained it

The oracle found this by drawing faults independently. An unmeasured clock was 50 ms ahead, as both its arrivals and its messages showed. Its frames became later for a second, and the pair was `clear` until the next message.
A fall of the cluster's time did the same.

A message began no doubt of its own if the two clocks were skewed already, since the bad one stays in doubt by itself. But the doubt that arrivals begin ends once frames keep a slower pace, which says nothing against a message.

If only arrivals show the skew, the message's doubt now stands until a later message, a measurement or a step of the sender's clock. `TestAnEarlyMessageOutlastsTheDoubtThatArrivalsBegan` shows both ends.

The oracle later found a relative. A clock froze and was stepped right, and counted as bad until arrivals excused the step. That explained its early messages to a partner that was 50 ms slow, and the pair was then judged.
A bad clock with no bounds now explains a message only once arrivals show that it has moved back, or the receiver's forward, by half of the lead (`movedAtLeast`). `TestAStepThatArrivalsExcuseExplainsNoMessage` shows it.
The doubt then ends with the receiver's next event after the step, not with the step.

The cost: such a clock that is slewed back stays in doubt until its next message to that partner.

An independent test of that fix found two holes, with false `proven` and `clear` verdicts. A chain through a relay was still taken as explained, and was not even sought. And any step ended the dispute, also two that cancelled.
Chains now count as direct messages do, and the sender's steps must add up to half of the lead (`track/explained.go`). `TestLaterFramesEndNoDoubtThatAMessageBegan` shows both.
It costs the searches for chains from a clock that arrivals show to be ahead. A chain from a clock that counts as bad is still taken as explained.
