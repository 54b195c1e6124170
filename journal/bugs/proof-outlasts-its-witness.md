# Fixed: a count's short proof was read as lasting

`test/blackbox` found it at bc6d8532, as missing and foreign verdicts of a count, on good clocks after an outage. 29ccf4dc has it too.

**How it shows.** Under `at_least: 2`, a `possible` witness stands for 2.9 s, and a proven one of 0.5 s lies inside it. The report says that at least 2.39 s were violated, and a read of a range 1 s after the proof's end lists it.

**Cause, by reading.** When the proven witness ends, `keepStanding` falls back to the possible one and publishes nothing. Readers end a violation only at the next verdict, or its `Until`.

**Test.** `TestACountsProofEndsWithItsWitness`.

**Fix.** [The new judge](../decisions/counts-on-the-new-judge.md) reports the `possible` witness again when the proof ends.
