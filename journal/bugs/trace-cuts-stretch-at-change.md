# `check` called a stretch `clear` if the file ended with a change between matching states

**Found by** an independent test of exports, in the sixth release. The fifth was right.

**How it showed.** Two leaders stood for 6 s under `for: 5s`. An export ended 4 s in, just after one had changed another field. `check` called those 4 s `clear`, and not a `gap`.

**Cause.** A pair's stretch was stopped as soon as its windows reached the end of the shorter stream. The witness that begins just there was found afterwards, so the stretch seemed to have ended by itself.

**Fix.** A pair goes on past that end, as a count already did.

**Test.** `TestAStretchThatAFileCutsOffJustAfterAChangeIsNotClear`.
