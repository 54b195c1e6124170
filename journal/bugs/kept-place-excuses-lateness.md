# A clock's last measured place excused its lateness, and gave a false proof

**Found by** the oracle, in `clocks` 1287 with nodes that begin 0.5 s fast. It had been taken for a limit.

**How it showed.** A clock that was measured about 4 ms slow restarted unmeasured. Its partner was 5.65 ms ahead of it, with bounds 40 ms wide. States that lay 0.25 ms apart were proven.

**Cause.** The last place was taken off the clock's lateness, since it may be all the cluster's error. But that also excused the clock's own, so it proved more than one that was never measured.

**Fix.** A proof takes off only as much as the other clock is surely behind too (`Start.Latest`). The oracle's excuse for a measured lag is deleted.

**What failed.** To take off nothing is simpler, but lost the proofs of restarted senders under fast nodes, in `TestAMeasuredClockThatRestartsUnmeasuredKeepsItsPlaceInTime`.

**Test.** `TestAKeptPlaceExcusesNoLatenessInAProof`.

**Cost.** Such a pair needs an overlap that is longer by the slow clock's own lag.
