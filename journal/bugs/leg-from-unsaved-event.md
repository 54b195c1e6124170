# Fixed before a release: a question about an unsaved event stopped a node

**Found by** `test/blackbox -seed 7102 -shards 3 -rate 500` on two starved cores, just after a restart.

**How it showed.** A node panicked with an index out of range while it took a leg of another shard's walk.

**Cause.** A leg that lacks the HLC of the walk's start has it read from the event. The replica that took this one had not saved that event yet, and the lookup gives the open page for any later number. It came with f7a27543.

**Fix.** The event is read only if it is saved here. Otherwise the leg names it as unsaved, like any other.

**Test.** `TestALegFromAnEventThatIsNotSavedHereIsAnsweredAsUnsaved`.
