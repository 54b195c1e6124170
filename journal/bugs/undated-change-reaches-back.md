# A change with no date reached back into a backlog

**Found by** an independent test of rules and alerts.

**How it showed.** All senders were cut off, and two of them clashed. Their rule was removed 15 s later, with no `--from`. The removal applied from the start of the cut, so the clash was saved and never reported. One bystander that was not cut off hid this.

**Cause.** Such a change applied from just after what the shards had judged. That is near the present only while some sender gets through.

**Fix.** It applies from the cluster's time at the request. It is also never dated before a pending change that has just come due, which it could bring forward by the judges' lag.

| Option | Outcome |
|---|---|
| Always the present | Whoever starts a cluster, applies rules and then sends a recorded file would silently have it judged by the seed's rules. That worked in every release. |
| The present if recent events arrived promptly | A backlog that is still being worked off would look like a file. |
| **The present, unless every shard says that it has no live sender** | Chosen. A file's events are marked as a history already, so nothing new is stored. A shard that does not answer, or has an earlier release, counts as live. |

**What it leaves.** A cluster that keeps no live sender's event cannot tell a file to come from senders that have never got through. Its change applies to all that is unjudged, and the answer's date says so.

**Tests.** `TestAChangeWithNoDateLeavesABacklogItsRules`, `TestAChangeWithNoDateLeavesALostShardsBacklogItsRules`, and `TestAChangeWithNoDateAppliesToTheNextHistoryWhereNoSenderIsLive` for the exception.
Three tests left out a shard and relied on the reach back. They now state the earliest date.
