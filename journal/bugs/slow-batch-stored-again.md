# A batch whose commit was slow was stored again and again

**Found by** CI, where `TestFilesThatCameLaterDeleteNothingAfterARestart` got `disk_full`, and traced by a study of tests that fail by chance.

**How it showed.** On a slow machine, history took more room than the events that were sent. Runs of that test with 0.5 MB of copies filled their volume.

**Cause.** A node proposed its batches again once nothing had been answered for 150 ms, though its own log held them and only the commit was slow. Frames are idempotent, so no answer was wrong.
But the log is the history, so each copy stayed until it expired, and slowed a disk that was slow already. A commit of 2 s stored a batch five times.

**Fix.** The early repeat now needs the replica's backlog to be too small to hold the batches. Otherwise they go again after 2 s, at a new term, or once a later batch overtakes them.

**Cost.** A node's last batch that is lost while other nodes keep the backlog large waits up to 2 s, not 150 ms.
A batch that is still on its way to the leader cannot be told from a lost one, and may be stored twice. So the test that failed now loads by measured bytes.

**Test:** `TestABatchThatTheLogHoldsIsNotProposedAgainWhileItsCommitIsSlow`.
