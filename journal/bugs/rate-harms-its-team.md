# A token's rate starves some of its own senders

**Open.** Found by an independent test of clients and teams. No fix has been tried.

| What happens | Cause | Test |
|---|---|---|
| Of 100 towers at 20 kB a second, half save nothing for tens of seconds. A longer heartbeat avoids it. | The rate serves whoever comes first. A process that was not refused sends a heartbeat at every flush, while the refused ones back off. | `TestUnderARateEachTowerGetsItsTurn` |
| `send` gives up on a file, and so does each repeat. | Its requests grow until one takes longer to pay for than `--timeout`. | `TestSendWaitsOutItsTokensRate` |
