# At a lone node, bounds widened without end

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** With a sender's steady clock 4% fast, or the node's 1% slow, bounds reached 2.7 s and 0.9 s in 30 s. Of 30 true overlaps of 300 ms, 6 to 10 were proven, against all at 29ccf4dc.

**Cause.** [The allowance for a pause](lone-node-pause.md) summed every quickening, and began anew only after 250 ms without one. Each frame of such a clock is one.

**Fix.** There are two sums. Only the newer grows, and the older is dropped once a frame's floor is past it. A list of all quickenings would be tighter, but it travels in every HTTP ticket.

**Test.** `TestBoundsAtALoneNodeDoNotKeepWidening`. Its first form guessed a limit of 100 ms, and bounds settle at 104. It now compares late bounds with early ones.

**Cost.** All 30 are proven again. Bounds settle near 100 and 65 ms, where 29ccf4dc had about 60.
