# A node whose log was deleted went on acknowledging

**Found by** a tester, at 29ccf4dc. Two rounds of the background scan missed a deleted segment, and a flipped bit in a recent entry. Events were then acknowledged that were on one disk.

**Cause.** The scan read through the open files, took the newest 8 MiB from memory, and left out the last batch.

**Fix.** It reads every committed entry from its file. After each sync, the log checks that the file still has its name. If not, it writes the missing files again from the open ones, before anything is acknowledged.
I first meant to treat that as damage and refill from a peer. But the bytes are all still there, and so even a lone node loses nothing.
`TestADeletedLogIsWrittenAgain` and `TestHarmToTheNewestEntriesIsFoundThoughTheyAreInMemory` show it.

**Cost.** Two `stat` calls for each sync. The scan still reads through the kernel's cache.
