# Waiting for a silent relay grew memory without bound

An independent test of the core cut off one process that 20 pairs kept hearing from. With 5,000 near pairs a second hinging on it, each replica grew by 2 MB a second, and its checkpoint with it,
which would have lasted for `max_silence`.

Each pair that is published as `uncertain` for a relay is queued under `RULE/via/C`, to be judged again. That queue was a slice in memory, written whole into each checkpoint.

Now only its two ends stay in memory. The rest is in pages of 128 pairs in the history's spool, where they count against `--disk`. A page is read back when its turn comes, or when another relay's predicate passes a pair
into its midst, and is written again if its file is about to expire. To cap the queue would have lost violations, and to sweep the history again would not tell which pairs had been published already.

`TestWaitingForARelayDoesNotGrowTheState` shows it, and `TestEveryPairThatWaitedOnDiskIsJudged` that none is lost or repeated across restarts and expiry.

Each page still takes a few dozen bytes of memory. Stamps of ever new names that never save anything each start a predicate, of about 1 KB, until `max_silence`.
