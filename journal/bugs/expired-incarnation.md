# A read from an expired incarnation was 200 and empty

**Found by** independent tests of the clients and of a record of clients' requests.

**How it showed.** `GET /v1/events` with the `incarnation` and `seq` of an expired event gave nothing, with or without `retained=true`, though later events were kept.

**Cause.** An event that the shard could not place was taken for one that was yet to be saved. The same left a reader at the end of an incarnation with nothing new, for ever.

**Fix.** A read starts at the first event from the named one on, and gets 410 if that may have expired.

**Test.** `TestAReadOfEventsGoesOnPastAnIncarnation` in `internal/cluster/node`. **Cost.** None.
