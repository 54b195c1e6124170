# A program that started while cut off was stopped for good

An independent test of the clients started a program that could not reach the cluster, while tens of thousands of other names came and were forgotten. Its first event could then
not be told from a resend, and was refused as malformed, which both clients take as final.

That refusal now has a code of its own, `too_old`, and the clients begin a new incarnation with their current state, as after a seal. `Flush` tells of the loss.
`TestBeginsAgainIfItsFirstEventsAreTooOldToBeSaved` and `test_a_sealed_or_forgotten_process_begins_again_with_its_state` show it. The previous clients still need a restart.
