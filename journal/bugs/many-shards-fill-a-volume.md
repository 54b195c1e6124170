# Many shards filled a small volume

A tester found it, at 91805035 with 64 shards on 256 MiB, and at 29ccf4dc with 32 on 128 MiB. The volume filled, and events got 503.

**Cause.** Each shard's ceiling was at least 4 MiB, and a replica with less room counted as having lost its disk. So 64 shards were promised 256 MiB, however little was free.

**Fix.** That least room is now the node's, and its shards divide it. `TestManyShardsRefuseBeforeTheyFillAVolume` shows it.

The tester's own run had stopped failing before this, since budgets and segments had come to be divided too. But 64 shards still filled 128 MiB, and now take that load with 22 MiB free. Beside a file that took half of 256 MiB, they filled the rest, and now refuse with 17 MiB free.

**Cost.** None.
