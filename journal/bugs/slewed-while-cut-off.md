# A clock that was slewed while its sender was cut off was `clear`

An independent test of the core found it. A Go sender started 100 ms fast while no node answered, and was slewed right before the link came up. Four of five true overlaps lay in `clear` spans.

**Cause.** A backlog's frame holds up to 1,024 events, and has one range. That spanned the whole slew, so it held 0, and passed for a good clock with coarse bounds.

**Fix.** The SDK starts a new frame once the clock has surely moved 0.5 ms against the steady one. Nodes already cut HTTP senders' frames in that way, so Python was not affected.

`TestASlewDoesNotWidenTheBoundsOfABacklog` shows it.

A test of the fix found that a slew after a frame's last event still widened it, since the clock was next read when the link came up. A timer now reads it within 50 ms (`TestASlewAfterItsLastEventDoesNotWidenAFramesBounds`).

**Still open:** a pause delays that timer, so that test's `paused` case is expected to fail. Reading the clock after every event of a held-up sender cured it, and was undone.
It broke `WithClock`'s promise that an event happens at the last reading taken for it, on which an independent check of the clients' record relies.

`TestProcessesThatStartBeforeAnyNode` had expected a `possible` violation of its slewed clock, for states that never coexisted. It now expects doubt, and no violation.

**Cost.** During chrony's fastest slew, a busy sender that is cut off buffers up to 170 more frames a second, or about 50 kB. A busy process has a timer that fires 20 times a second. A program built with an earlier SDK keeps the fault.

**The paused case is fixed** with no further reading. If the glance that ends a frame comes over 10 ms after its last event, and finds the clock far away, it is not used.
The glance before that event is at most 10 ms older, and no slew passes 1/8, so it bounds the frame to 1.25 ms either way (`tally.enclose`). `WithClock`'s promise holds.
