# A restart left a node's own alerts firing at a webhook

The docs admitted it. A restart is the usual cure for such a trouble, and the node then no longer knew that it had told of one.

These episodes cannot go in the log, which may be what is wrong. The node now keeps them in `own-alerts.json` in its folder, and after a restart resolves them or goes on under the same `id`.
`TestATroubleThatARestartEndsIsResolved` shows it.

The file is written after the message, so that a bad disk cannot hide the alert about it. A crash between the two, or a disk that is full or wiped, still loses the resolution.
