# A change that some shards found too large applied only in the others

Independent tests of several shards and of the judge found it. `rules apply` got 200, and one shard kept the old rules for good.

Each shard checked the size against the members that it had, and shard 0 had only half. Now the members of all shards are counted together
before the change is made, and no other shard can refuse what shard 0 has taken. `TestTheSizeOfAChangeIsThatOfAllShardsTogether` shows it.

It costs one more call to each shard. The members of a shard whose nodes are all down are not counted, so the limit can then be passed.
