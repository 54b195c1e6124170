# A node panics when a name is forgotten during a read

**Found by** an independent test of the core under faults: two shards, `--retain 5s`, short jobs and a reader of `/v1/processes`. A copy between shards met it too.

**How it showed.** `panic: index out of range [0] with length 0` in `pages.(*page).read`, after 18 to 90 s, with no fault.

**Cause.** A reader copies a process's index under the shard's lock, and reads without it. Frames on disk name their streams by handles, and expiry forgets a handle at once, while its frames stay until a later checkpoint.
A chunk that had been moved to the spool then read as one with no frames, and no error. One in the log read as damage.

**Fix.** Both kinds resolve a handle in one place, and one that was issued and is gone gives `ErrExpired`. No read succeeds without a frame. Every caller already took a newer snapshot after an error.

**The other readers.** All go through that one read, so none can get an empty chunk. Going through them showed one more fault. A name that is forgotten and returns counts its positions from 0 again,
so a slow reader of its events went on in the new life, and skipped the rest of the old one in silence. It now says that they expired, since a chunk of a later incarnation than was the newest at its start cannot be one that it asked for.

**Tests.** `TestASnapshotOfAnyAgeGivesAllOfAChunkOrFails`, `TestAReadDoesNotGoOnInTheNextLifeOfAForgottenName`, `TestEveryQuestionSaysSoIfHistoryExpiresAtAnyOfItsReads`.
The first passed on the old code until its processes outlived the retention: only those have their frames moved.
