# An offset that a message contradicted still proved in another shard

An independent test of the clocks used three shards. A message showed that a sender's offset was false, and 4 s later that offset still proved states that lay 2 ms apart.

The contradiction was marked only where both ends' events happened to be, which was often nowhere. Now a receiver's shard keeps a sample of the messages that it cannot check, and has
the sender's home check them (`ferry/hearsay.go`). Each finding is a log entry. It goes to both ends' homes, and every shard that copies a process asks its home twice a second. A copy that
begins later inherits it.

Copying every sender of a process that reports offsets was considered. With chrony on all towers, that would copy all neighbours for good to catch a rare fault.

`TestAContradictedOffsetIsDistrustedInEveryShardThatHasIt` shows it. The cost is two calls a second between shards that share such processes. A proof that is published in the second before the word comes stands,
as does one before the message is saved.
