# A freeze that a reply showed only in part was not waited for

A reply leaves the node 7 ms into a freeze of 100 ms, and waits until the machine wakes. By the stale clock it comes 7 ms early, so the next frame's range has fallen by 7 ms at its
high end and by 100 ms at its low end. That is too little for a jump, and enough to replace what was known of the clock. The frame thus became the anchor, and was compared with itself.
It did not count as late, so it was judged at once and released all before it. A pair was `clear` for 15 ms in which one clock was 100 ms behind.

Nobody had met it. The seeded simulation that was written for [closing measurements](../decisions/closing-measurement.md) failed at its twelfth seed. Our first guess was the new release rule,
but `TestAFreezeThatAReplyShowsOnlyInPartIsStillWaitedFor` fails without it too. A reply at every flush would have made it more common.

A frame is now compared with the low end that the anchor would have at the path's usual width. The same goes for how long a freeze a frame allows for, which decides what is doubted if the process dies.

We did not keep the old anchor instead. It also decides what is a jump, and on a path that had slowed for good it would never have moved again.
