# A read of verdicts without a cursor answered 410

An independent test of the operator's tools saw this twice under a short `--retain`. With `--retain 1s` and four readers it showed in 19 of 12,780 reads, and about as often on the second release.

Such a read is placed at each shard's oldest verdict, and then waits for its replicas to catch up. If that verdict expired meanwhile, the read failed as if it had named that place.

The node now starts the read again, if it has sent neither a verdict nor a cursor. It gives up after eight starts, so a read that is slower than expiry still ends.
The same load then gave no 410 in 17,814 reads on three nodes, nor in 5,894 on six. An answer that has begun still breaks off with `expired`, since it would otherwise have a hole.

`TestAReadWithoutACursorStartsAgainIfExpiryOvertakesIt` shows the fault.
