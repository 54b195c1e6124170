# A coarse frame is released as clear, and hides a violation

**Found by** a tester of the fixes, at ccd68905. It is open.

**How it showed.** A Python client with `heartbeat=8` was 300 ms ahead, its first requests took 330 ms, and epsilon was 50 ms.
A clash of 150 ms was `clear`, though the next measurement showed the skew. With `heartbeat=1`, or at 29ccf4dc, it is `uncertain`.

**Cause.** `Track.ReleaseSavedBy` [forgets a held frame after 2 s](bug-batched-sender-held-back.md), so `countBack` never runs for it.

**Test.** `TestALateMeasurementStillPutsACoarseFrameInDoubt`.

**Left to try.** Release such a frame for violations only, and hold its `clear` until the measurement. Or remember it, and publish a late `skew`.
