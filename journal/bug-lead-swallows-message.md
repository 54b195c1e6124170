# An early message was forgotten with the lead that explained it

The oracle found this by drawing faults independently. An unmeasured clock was 50 ms ahead, as both its arrivals and its messages showed. Its frames became later for a second, and the pair was `clear` until the next message.
A fall of the cluster's time did the same.

A message began no doubt of its own if the two clocks were skewed already, since the bad one stays in doubt by itself. But the doubt that arrivals begin ends once frames keep a slower pace, which says nothing against a message.

If only arrivals show the skew, the message's doubt now stands until a later message, a measurement or a step of the sender's clock. `TestAnEarlyMessageOutlastsTheDoubtThatArrivalsBegan` shows both ends.

The oracle later found a relative. A clock froze and was stepped right, and counted as bad until arrivals excused the step. That explained its early messages to a partner that was 50 ms slow, and the pair was then judged.
A bad clock with no bounds now explains a message only once arrivals show that it has moved back, or the receiver's forward, by half of the lead (`movedAtLeast`). `TestAStepThatArrivalsExcuseExplainsNoMessage` shows it.
The doubt then ends with the receiver's next event after the step, not with the step.

The cost: such a clock that is slewed back stays in doubt until its next message to that partner. A rule that is added later, and a chain through other processes, may still take the message as explained.
