# After a split, one shard's files were replaced by its sibling's

A tester found it, in a fuzz of the operator's commands. No release has it: [an earlier fix](split-history-copied-twice.md) made it.

After `cluster add`, and with no fault, a saved verdict cited another shard's states on two replicas of three. In other runs the index of history pointed at the wrong bytes, and the shard stopped.

**Cause.** Two full files were merged if their addresses and CRCs matched. Each record ends in its own CRC, of the same polynomial, and that cancels the record's bytes from the file's CRC. So any two files whose records had the same lengths passed for one. The guess that 32 bits would collide once in four billion was wrong, and no test had merged files that differ.

**Fix.** The bytes are compared, as the log's already were. The parity, which does depend on them, only picks the files to read. A damaged twin can no longer replace a sound file either. `TestOnlyFilesWithTheSameBytesAreMerged` shows both.

**The same mistake elsewhere.** A copy of a checkpoint keeps a file that it has, but only if the parity matches too. The other uses of the sum look for damage, which it does show. Reading them showed a second fault: two shards could merge two files of one folder at once, under one temporary name. Those merges now take turns. That race was never seen, and has no test.

**Cost.** Each pair of files is read once before it is merged, outside the writers' locks. The survey of the disk waits for that.
