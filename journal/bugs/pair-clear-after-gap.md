# Fixed: under `for`, a pair's condition was `clear` after a gap

A tester found it with `poll`, and 29ccf4dc has it too. Two processes held from 1 to 10 s under `for: 5s`, and one had a gap from 7 to 8 s. The last 2 s were `clear`.

**Cause.** The sweep can end a stretch one step before it covers the gap. If the stretch had its verdict or its doubt by then, it was forgotten in between. The gap then began a new chain of doubt, which was too short to matter.

**Fix.** A pair keeps a stretch for as long as a doubt may still adjoin it. The first try missed a second place that dropped short stretches, and so failed for streams that begin with `gap`.

**Cost.** One ended stretch stays in memory until the pair has gone about epsilon further.

`TestAPublishedStretchMayGoOnThroughAGap` shows it.
