# Open: part of a late stretch stays a `gap`

**Found by** the stories of changing rules against true time, in about 1 of 250.

**How it shows.** A sum holds for 0.5 s, under `for: 1.5s`. Its members then change, and it holds on by one that is late. When that one's events come, the stretch is reported for the new members. The first 0.5 s stay a `gap` under the old ones.
So the violation is reported, but reports lack that much of its time.

**Cause.** A late pass cites only witnesses that need a late member, since the main pass may have published the others. For the old members there is none.

**Weighed, and not built.** The late pass could publish an extension for each set of members. It does not know which of them the main pass has shown as violated, so reads by time would have needless verdicts. That takes a record of the main pass's violated time.

**Test.** `TestALateStretchIsViolatedUnderAllItsMembers`.
