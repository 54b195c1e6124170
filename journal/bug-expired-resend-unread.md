# Other content under an expired seq was acknowledged

The documents admitted that a resend of expired events is acknowledged unread. The harmful case is a second run that uses an old run's incarnation: all its events were
acknowledged and dropped, until its `seq` reached what is kept. `Flush` returned nil for them too.

Each incarnation now keeps a hash of its first event's time and state, and another first event gets `conflict`. So does any event under an expired `seq` that is later
than the oldest kept event, and an SDK's first frame if the one saved has expired. `TestAResendOfExpiredEventsIsAcknowledgedUnlessItIsAnotherRuns` shows it.
A clock that was set back is [allowed for](bug-resend-after-step.md).

What is left is a later event with an old time and another state. To tell that from a resend takes something of every event for ever, which is what expiry gives up, and
to refuse both would break the promise that a resend is safe. `TestOtherContentInTheMidstOfExpiredEventsIsRefused` shows it.
