# Bridges ended while a lost node still voted

**Found by** following the guide on real processes. One of three nodes was lost for good, the other two were upgraded, and `cluster replace` was run. In two tries of three, the cluster then saved nothing, and the command failed. No data was lost.

**Cause.** A node takes over from its bridge once every holder of a shard answers. A replacement takes the lost node out of the holders at once, but it votes until the newcomer has caught up. Both bridges ended in between. Their nodes restarted, and so had to hear from every voter.

**Fix.** The wait counts nodes that are leaving too. The restart now comes just as the move ends, while the command is asking about that, so the command allows 15 s in which no node answers.

**Test.** `TestBridgesGoOnUntilALostNodeIsReplaced`, which failed before the fix.
