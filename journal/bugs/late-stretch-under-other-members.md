# Fixed: part of a late stretch stayed a `gap`

**Found by** the stories of changing rules against true time, in about 1 of 250.

**How it shows.** A sum holds for 0.5 s, under `for: 1.5s`. Its members then change, and it holds on by one that is late. When that one's events come, the stretch is reported for the new members. The first 0.5 s stay a `gap` under the old ones.
So the violation is reported, but reports lack that much of its time.

**Cause.** A late pass cites only witnesses that need a late member, since the main pass may have published the others. For the old members there is none.

**Fix.** The main pass keeps its uncertain time that touches a change of members. A late pass gives each set of members in such time an extension, if a late member has a part anywhere in the stretch.
It also does for time that the main pass has yet to publish, since that may wait for a whole `for`.

| Option | Outcome |
|---|---|
| An extension for every set of members | Not built. Reads would have needless verdicts, and a late joiner's would contradict the `clear` of the group without it. |
| A full late verdict where the main pass left a doubt | Not built. Two late passes, or one and the main pass, may cite different witnesses of one stretch, and it would count twice. |
| Hold the late pass until the main pass has published | Not built. The late verdict could wait for another `for`. |
| **An extension where the main pass left a doubt** | Chosen. It adds time and no count, so a needless one is still true. |

The newest 1,024 such doubts are kept. Beyond that many changes of members in one silence, the oldest stay gaps.

**Test.** `TestALateStretchIsViolatedUnderAllItsMembers`, and the stories of changing rules, which no longer excuse it.
