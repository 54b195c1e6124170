# In a slew, a lone node doubted good clocks whose frames were off time

**Found** while a start on a clock ten years fast was forced. 29ccf4dc does not have it.

**How it showed.** Two measured HTTP senders on a busy machine had nine `skew` spans in 2 s, which cut 10 violations into 14.

**Cause.** [A frame that may hide a pause](lone-node-pause.md) has its own range marked as carried. The allowances for a slew left out all carried ranges, since those are usually measured later. So two places that were 60 ms apart in time seemed 5 ms apart.

**Fix.** They leave out only ranges that were measured later, in pairs and in groups. It costs nothing.

**Test.** `TestALoneNodeInASlewDoubtsNoFrameForBeingOffTime`.
