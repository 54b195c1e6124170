# A raised run number made a clean handover a violation

An independent test of the clients let a run step down and send a stamp before it learnt that its number was taken. Its events were saved under the next number, while
the stamp named an event of the earlier run, so the two states that the message ordered were reported as a violation.

A run that has given out a stamp after a change of state now begins again with its current state, as after a seal, and `Flush` says that states were lost. Python does the same.
`TestAStateThatAStampEndedIsNotSavedUnderAnotherNumber` and its like in Python show it. The cost is those states, and any violation that they were part of.
The stamp itself still names the other run's event, so an order that was only [relayed](renamed-relay.md) through such a run is `uncertain`.
