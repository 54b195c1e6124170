# An early cursor passed over expired verdicts

**Found by** an independent test of the shards.

**How it showed.** A reader began with no cursor, stopped, and resumed after some verdicts had expired. It got 200 without them.

**Cause and fix.** As in [bugs/cursor-now.md](cursor-now.md), with a mark that meant "the oldest kept". Only a subscription's own first read of a shard may now
pass over what has expired.

**Test.** `TestAnEarlyCursorExpires` in `internal/cluster/node`. **Cost.** None beyond that one's.
