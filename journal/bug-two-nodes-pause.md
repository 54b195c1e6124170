# Two nodes that pause together vouch for each other

**Open.** `TestAShortPauseOfTwoNodesMisordersNoEvents` shows it.

A node [allows for its own pause](bug-short-pause-of-a-node.md) by the lateness of its promptest probe. If a second reference stood still with it, as two VMs on one host may, that probe is on time.
The third node's floors on both are then too high until a probe contradicts them, which takes a pause of over a round trip. With trips of 0.6 ms and jitter, 9 of 28 runs misordered events, by up to 1.3 ms.

Containers that share a kernel are known not to vouch for each other, and 1 run in 210 went wrong. We guess that only one of the two saw the pause, and took a new name.
If all nodes share a machine, no probe is late, and only a sender's round trip limits the pause.

The third reference's probes are late, so the case of two could be allowed for. Every batch would have to wait for the slower reference and take the greater lateness. One stalled node would then delay and widen every frame.
That was not built or measured.
