# A fast peer and a late relay hid the violations of good clocks

`test/blackbox -seed 7101` found it on a busy machine. As a bad clock went 40 ms ahead, one sender's events were saved 5.4 s late. Four pairs of good clocks were `skew` for 265 ms, and their true violations got no verdict. An earlier study saw 4.2 s of that, and took it for a fault of the checker.

**Cause.** A process's HLC is ahead, and the relay that would show whose reading that is has not been saved. It might be the partner's, at the end of an early chain, so the pair is `skew`.

**Why it is no limit.** The doubt is fair, but it is one sign at most, and `possible` would be true either way. The contract says "With one sign, violations are still reported".

**Test.** `TestAFastPeerThatIsCutOffHidesNoViolationOfGoodClocks`. It shows only if the partner has a reading just below the HLC, which the first story lacked. [`check`'s judge](fast-peer-hides-violations.md) needs no late relay for the same.

## Ended by the new judge

A drag is one sign, unless the partner's own stamp shows it. The test passes.
