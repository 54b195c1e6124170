# An error said that saved events were refused

Two independent tests posted to a node that had restarted or was out of touch. Its 503 said `refused` from a `next_seq` below events that were acknowledged.
The position was read from the local replica with no barrier, or made up if no replica answered.

Positions are now read after a barrier, once for each shard. If that does not finish in time, the answer gives the newest position known and says `unknown`.
`TestANodeOutOfTouchDoesNotCallSavedEventsRefused` shows it.

A refusal costs a round trip to the leader. It waits up to 2 s for that, or 0.25 s if it only asks for a resend, so a 429 from a node that is far behind says `unknown`.
