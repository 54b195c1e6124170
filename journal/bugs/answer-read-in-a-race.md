# Fixed: decoding a frame read another process's events

A developer found it by reading, and a test confirmed it. An unmeasured process had an early message, and then one whose stamp had no time, while its HLC was still ahead.

**Cause.** To learn whether that message was timely, the judge looked up its sending while it decoded the receiver's frame. Frames are decoded side by side, so another core could be writing those events. The result depended on which frame came first, so replicas could keep different summaries, and give a later rule different verdicts.

**Fix.** Decoding takes only the answers that the receiver's own events show. The others are looked up after the batch is decoded, on one core.

**Cost.** One more pass over such a frame for each open dispute. The Go SDK's frames, and those whose stamps all have times, are spared.

`TestAnAnswerWithNoTimeCountsWhicheverFrameIsDecodedFirst` shows the dependence on order. No replicas were seen to diverge.
