# A restarted node said that it could not read its own checkpoint

**Found by** an outside checker: a node was killed for 20 s under `--disk 32MiB`.

**How it showed.** `cannot apply the log … reading the checkpoint at entry 4549 … entry 4226: the entry is not in the log`. It then copied a peer's. With no peer to copy from, that would have been a loss.

**Wrong guess.** That expiry dropped entries which the checkpoint still needed. But all three nodes killed at once, and a lone node, opened their checkpoints under the same load and limit, in one run each.

**Cause.** The node had been away for longer than the leader's log reached. The leader was heard 15 ms before the error, and had the node empty its log, while its machine was opening and reading each process's newest page from it. The checkpoint was sound, and was to be replaced anyway.

**Fix.** An open that lacks an entry is no failure if the log was emptied meanwhile. A run of entries was already treated so.

**Test.** `TestACheckpointIsCalledUnreadableOnlyIfItsLogWasNotEmptiedMeanwhile`.
