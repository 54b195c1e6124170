# Files that no checkpoint had listed were never deleted

**Found by** an independent test of the core.

**How it showed.** When the rules changed twice between checkpoints, the version in between stayed on disk until the next start, outside `--disk`. 60 changes of a large topology left 11 MB.

**Cause.** The replica deletes what an earlier checkpoint listed and the newest does not. A file that came and went between two was in neither.

**Fix.** A spool deletes such a file itself, when it drops it.

**Test.** `TestOnlyFilesThatACheckpointListedAreLeftToTheReplica`.

**Cost.** None.
