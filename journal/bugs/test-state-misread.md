# `rules test` read other numbers than were written

**Found by** an independent test of the offline tools.

**How it showed.** In a state, `013` was 11, `08` was 8.0, and two different numbers of 20 digits were equal.

**Cause and fix.** YAML's types were taken as they came. A whole number with a leading zero, or past 64 bits, is now refused with its line, as in an event. So is a
file with no tests, which passed.

**Test.** `TestTestFilesThatWouldMisleadAreRefused` in `internal/judge/check`. **Cost.** None.
