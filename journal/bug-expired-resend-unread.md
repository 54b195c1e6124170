# Other content under an expired seq was acknowledged

The documents admitted that a resend of expired events is acknowledged unread. The harmful case is a second run that uses an old run's incarnation: all its events were
acknowledged and dropped, until its `seq` reached what is kept. `Flush` returned nil for them too.

Each incarnation now keeps a hash of its first event's time and state, and another first event gets `conflict`. So does any event under an expired `seq` that is later
than the oldest kept event, and an SDK's first frame if the one saved has expired. `TestAResendOfExpiredEventsIsAcknowledgedUnlessItIsAnotherRuns` shows it.
A clock that was set back is [allowed for](bug-resend-after-step.md).

What is left is a later event with an old time and another state. `TestOtherContentInTheMidstOfExpiredEventsIsRefused` shows it.

No fix keeps both answers while `--disk` bounds what is kept. Take a process that has saved N events, all expired, each with one of two states. There are 2^N such histories, so once N
exceeds the bits that the disk holds, two of them leave the same bytes. Say that they differ at `seq` K, and send the first one's event K again:

| Run | Saved under K | The request is | It must get |
|---|---|---|---|
| 1 | State A | An identical resend | 200 |
| 2 | State B | Other content | 409 |

The node has the same bytes and the same request in both. Three other ways were weighed:

- To answer 410 to whatever cannot be compared makes no false claim, but refuses run 1. That was a bug of its own: a `send` that is repeated would fail once its start had expired.
- A hash of each event is the unbounded record above.
- A running hash of each incarnation checks only a request that holds all its expired events, and costs a hash of every event that is saved.
