# A file that gave `EIO` at a start was not repaired

**Found by** a tester, at 29ccf4dc. With an unreadable segment, checkpoint or `meta`, the shard did not start. With an unreadable roster the node exited, though its spare was sound.

**Cause.** Each reader decided for itself what counts as damage, and those of a start knew only bad checksums.

**Fix.** `vfs.ReadFull`, which they all use, reports `EIO` as damage. The two slots of `meta` are read apart, so that one bad sector costs one.
`TestAFileThatCannotBeReadIsDamageAndNoFailureToOpen` and `TestANodeRepairsAFileThatItCannotRead` show it.

**Found on the way,** by 2,500 simulated storms (seed 1587). Two replicas had each failed once to open a file. Such an error names no file, and a replica lends nothing until it knows which is bad.
The scan that would tell began a minute later, so the third replica had no checkpoint for that long. It now begins at once (`TestMembersThatEachFailedToOpenAFileOnceStillLend`).

**Cost.** A passing `EIO` at a start causes a repair, where a second start would have done.
