# Fixed: a late `possible` witness lies in `clear` time

**Found by** a tester, on a cluster. The contract says "A late verdict does not contradict a `clear`".

**How it shows.** Under `at_least: 2`, a holds until 3,000 ms while another member is cut off. The count goes on without that one, and is `clear` from 3,000, since one member alone cannot violate it.
It returns with a state from 3,002, and bounds of 2.4 ms each way that allow an overlap with a. The witness is `possible`, and dated 3,002.

**Cause,** by the verdicts and not traced: the `clear` begins at the label of a's end, but a late witness may be dated up to epsilon after that.

**Test.** `TestALateWitnessLiesInNoClearTime`.

**Fix.** The guess was near: the doubt ended a reach after a, but the reach covered only the clocks that had been seen. See [holes between violations](../decisions/holes-between-violations.md#gaps).
