# A reading ahead of its arrival, in the middle of a request

An independent test of the clocks had a plain HTTP sender read one heartbeat 500 ms fast, and post it together with the right readings
that followed. The bad reading became its interval's end, and states that lay 100 ms apart were `proven`.

A frame's lead over its arrival was taken from its last reading. `writer.noteStretch` now cuts a frame wherever its clock goes back by over
epsilon, and each stretch proves the lead of its greatest reading before the step back is weighed. A request is thus judged as its events would be singly.

`TestAReadingAheadOfItsArrivalIsNoEndpointWhereverItLiesInItsFrame` shows it. The fix costs one more pass over an unmeasured frame's readings.
