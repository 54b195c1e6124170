# An offset that measurements contradict still proved

An independent test of the clocks gave a client that was 4 ms fast a source of offsets that claimed 0.1 ms. The cluster measured the 4 ms, yet
against a partner with only offsets it proved states that lay 2 ms apart, and refuted true overlaps.

The belief knew of the contradiction, but `Compare` looked only at the two frames in hand. Now every use of offsets goes through `claimed` in
`track/gate.go`. The contradicting measurement is kept (`track/denial.go`), with no tolerance, until one that could have shown it again says otherwise, or an
offset agrees with it. Arrivals contradict an offset too, and widen the pair's range. An `all` rule no longer trusts its labels to refute when some members are measured and others only report.

A first attempt took a sender's best recent lead as evidence against a negative offset. After a leap that figure is a guess, and the
oracle's `feigns` world showed that verdicts then depended on batching. Only a proved lead, or the frame's own, counts.

`TestAnOffsetThatIsContradictedProvesAndRefutesNothing` shows it. The cost: where the nodes' wall clocks are off by more than the ranges are wide, a measured
process's true offsets are set aside too, since nothing tells that from false ones. Its proofs then rest on measurements or on epsilon.
