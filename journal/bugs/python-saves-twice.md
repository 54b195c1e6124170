# Python saved states twice

**Found by** a tester, at 29ccf4dc.

**How it showed.** A process that was retired during its first request had 0, 1, 2, 0, 1, 2, 3 saved.

**Cause.** The request's first frame was saved, and its second refused as `sealed`. The client counted only whole requests, so it took itself for a run that never had the name, and renumbered its whole queue.

**Fix.** The lines before the one at fault count as saved. `next_seq` could not show that, since another run may have the same number.

**Test.** `test_a_seal_within_the_first_request_doubles_nothing`.

**Cost.** None.
