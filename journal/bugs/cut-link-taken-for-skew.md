# A cut link was taken for skew

**Found by** a tester, at 29ccf4dc.

**How it showed.** Two senders read one clock. After cuts of 12 s with a slow return, 7 to 21 s were `skew`, and up to 926 of 2,130 true violations were never reported.

**Cause.** An outage's bounds keep their width and slide at `max_drift`, since one end ages from the cut and the other nears the return. That is just what was taken for the nodes' drift.

**Fix.** Only a measurement that rests on a fresh reply shows drift. The same run then reported all 2,132.

**Test.** `TestTheBoundsOfAnOutageAreNotTakenForDrift`.

**Cost.** Drift is followed once a round trip, and not at each frame.
