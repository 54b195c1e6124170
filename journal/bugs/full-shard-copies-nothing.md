# A full shard never got the copy that it waited for

An independent test of the fixes found it, with two shards, `all` rules over patterns, and senders that posted a backlog. One shard refused its senders for as long as it was watched, and called a process silent that was saving in its home.

A full shard asks for an overdue copy one round at a time. A home that has over a chunk to send answers the first round only by asking from when the process is needed. So every inquiry ended with nothing.

The inquiry now says that in its first round. `TestAFullShardIsBroughtAnOverdueCopyThatIsFarBehind` shows it.
