# A restart left a node's own alerts firing at a webhook

The docs admitted it. A restart is the usual cure for such a trouble, and the node then no longer knew that it had told of one.

These episodes cannot go in the log, which may be what is wrong. The node now keeps them in `own-alerts.json` in its folder, and after a restart resolves them or goes on under the same `id`.
`TestATroubleThatARestartEndsIsResolved` shows it.

The file is written after the message, so that a bad disk cannot hide the alert about it. A crash between the two, or a disk that is full or wiped, still loses the resolution.

## What a tester found in that fix

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A node with a stuck disk alerted once, and never repeated it | Each reporter waited for the write | One writer in the background | `TestAStuckDiskStopsNoRepeat` |
| A restart resolved `no-quorum` while there was none | With no layout the status lists no stale shard, and no news passed for good news. `time-differs` and `lost-events` did the same. | A trouble may be unknown, which neither begins nor ends an episode | `TestARestartResolvesNoTroubleThatTheNodeCannotYetSee` |
| A URL that changed at the restart got no `resolved` | The file went by whole URLs | A new URL inherits from those that it replaces on its host | `TestANewURLResolvesTheTroublesOfAllThatItReplaces` |

**Cost.** A restart can prolong `lost-events` by 10 minutes.
