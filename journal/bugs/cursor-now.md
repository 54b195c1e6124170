# A cursor from `after=now` skipped whole shards

**Found by** three independent tests: of the shards, of the clients, and of a record of clients' requests.

**How it showed.** A follower on a node that did not hold every shard resumed from its first cursor, and got 200 without the other shards' violations.

**Cause.** Until a shard had answered, cursors held a mark that meant "now". On resuming, it meant a later now.

**Fix.** A reader is given a real ordinal in every shard before its first line. Any replica can say how far it has decided, with or without a quorum, and that is never
past the shard's end. If no replica answers, the reader gets all that the shard has kept. A cursor of the second release that holds such a mark is read as the start of
that shard, so it gives too much or 410, and skips nothing.

**Test.** `TestACursorFromNowSkipsNothing` in `internal/cluster/node`, with no fault, no quorum and no replica.

**Cost.** One round trip when a reader starts without a cursor. While a shard has no quorum, `now` may include a few of its last verdicts.
