# A moved shard's copy stayed on the tests' disks

`TestEmptyNodesDoNotSplitAShardOffAgain` failed once, under the race detector on a busy machine, and then passed 48 times. A node that should have waited for shard 1 was ready.

**Cause.** A node deleted a moved shard's folder through the operating system, and not through its configured file system. On the tests' disks in memory the copy therefore stayed. The test starts every node with `trust-disk`, so the old holder ran the shard from that copy, if it won a race with the test's check. Real disks were not affected.

**Fix.** The folder is emptied through the node's file system first. The test waits until the copy is gone, which it never was without the fix. Its checks are unchanged.

**Cost.** Three syncs of folders for each move.
