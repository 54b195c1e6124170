# A brief violation after a restore can go unalerted

The fix for [replayed alerts](bug-restore-replays-alerts.md) left it. The alerts' cursor is in an era that a restore has wholly lost. The restored shard publishes a violation that ends, and changes its leader,
all before alerting resumes. Alerting then starts at the newest era. The verdict is kept, and only its alert is missing. `TestAReaderOfALostEraMissesNothingAfterAFurtherElection` is the expected failure.

Eras have random names, so nothing says which began after the lost one. To start at the oldest would page again for old incidents.

**It is open, and a fix is possible.** One was written: each spell as leader names its era by the time, in hundredths of a second, and the reader goes back over the eras that began after its own.
That passed a unit test. It has not been run on a cluster, and is not in the code. It depends on the nodes' clocks, and changes the names that refuse a lost cursor, so it needs the tests of restores.
