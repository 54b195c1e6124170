# On a slow link, the Go SDK never recovered from an outage

An independent test of the clients cut a link of 1 Mbit/s for 15 s. Not one more event was saved in the next minute. The backlog went out in batches of 256 KiB, a node
answered only whole batches, and the SDK took the time of sending for silence. Another node answered its small greeting, so it moved, and began the same batch again.

A node now answers while a batch is arriving. Since a lost packet still looks like silence, a move also loses little: frames are cut at 16 KiB, a connection's batches are
at most an eighth of what it has carried, and what an abandoned socket had queued is dropped. Each node that is left for silence soon after it was chosen doubles the wait for
the next. `TestABacklogIsWorkedOffOverASlowLink` shows it.

A new connection sends more and smaller batches for its first 2 MiB. When nodes freeze in quick succession, the later failovers take up to 2 s longer.
