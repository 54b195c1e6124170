# Partly fixed: in `check`, a fast peer hides the violations of good clocks

`test/blackbox -seed 7102 -shards 3` found it, the first time that it held `check`'s new judge to true time. In two minutes with outages, 79,619 true violations on good clocks were only `skew`, and so were 30 moments of a count that offsets prove. The cluster had reported them. None lay in `clear` time, and no proof was false.

**How it shows.** A measured process hears from a peer that is 40 ms fast. Its pair with a process that is not measured is then `skew`, with no violations. In a count, the violation of two members that never heard from the peer is hidden too.

**Cause, by reading.** The contract says "With one sign, violations are still reported". `Agree` asks for two signs, but takes both from one fact: that one clock was dragged lately, and the other not.

**A wrong guess.** Much of the hidden time lay in outages, so late frames were taken for the second sign. The small story needs no outage.

**Fix.** A drag is now skew only beside a clock with neither bounds nor a credible offset. On the same export, all 30 proofs came back.

**What is left.** Beside such a clock, 39,478 of those violations are still hidden. The dragged process is measured, so its own clock is known to be right, and nothing shows that the fast reading was its partner's.

**Test.** `TestAFastPeerHidesNoViolationOfGoodClocks` has both halves.
