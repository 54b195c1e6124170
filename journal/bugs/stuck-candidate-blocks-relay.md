# One candidate that was stuck held back every later late verdict of its relay

**Found by** an independent test of clocks and causality, in the sixth release.

**How it showed.** One stamp had a `seq` that its relay never reached. The relay was later cut off during four true overlaps, and then saved everything. None was reported before `max_silence`.
A relay's run that had saved nothing did the same, which [was mended first](ended-relay-awaited.md), for that case alone.

**Cause.** The verdicts of one name are in order, so `RULE/via/RELAY` tried only its first candidate.

**Fix.** A queue whose first has not left for a second looks behind it. If a later one is ready, those before it move to `RULE/via/RELAY/via/RELAY`, and wait there.

**The same mistake elsewhere.** A group's candidate may have several witnesses that each lack another relay, and it waited only for the first's. It now waits for two, and has a last trial before it is given up.

**Test.** `TestACandidateThatIsStuckHoldsUpNoLaterOneOfItsRelay`, for each kind of rule.
