# Ended: a late stretch cites states that had ended

Found at bc6d8532. 29ccf4dc does not show it.

**How it shows.** Under a count with `for`, two members are cut off. One is back after 6 s. The other closes, is sealed, and resends. The late verdict is dated 9.9 s, and cites states that ended at 3.5 s. The stretch itself is true.

**Cause, a guess from reading.** `emitExtensions` moves `from` past what is published, and keeps the first intervals.

**Test.** `TestALateStretchIsDatedWithinTheStatesThatItCites`. No fix was tried, since the judge that has it is being replaced.

**How it ended.** The new judge [dates a late stretch by the witness that it cites](../decisions/late-verdicts.md). In the story the sealed member's resend is now refused: SPEC.md, section 12, "An event that can no longer be judged, such as one from before a seal, ... may be refused instead". So the test also plays it with no seal, where the late events are judged.
