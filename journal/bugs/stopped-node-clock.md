# A node whose clock stood still hid violations of good clocks

**Found by** an independent test of the clocks: while a running node's clocks stood still for 2 s, from 1 to 4 of about 130 violations lay in `clear` spans.

**Cause.** That node learns the cluster's time from each probe, and applied the newest to all of a frame. An event that was 11 ms old so seemed to be from a clock 11 ms slow, and was dated that much late.

**Fix.** A node notes how much its clock keeps losing on all other references from one probe to the next. It widens a frame's first bound by that much for each probe of the frame's age, and two more.
One pause, as of a virtual machine, does not count.

`TestANodeThatRunsOnWithAStoppedClockMisplacesNoFrame` shows it. **Cost:** at a node that drifts 1% slow, bounds are about 0.5 ms wider.
