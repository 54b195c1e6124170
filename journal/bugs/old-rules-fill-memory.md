# Each replaced rule kept 0.6 MB

**Found by** an independent test of the core.

**How it showed.** With 50 rules and one listed tower that had yet to report, 40 changes of epsilon took a node's heap from 62 MB to 1,273 MB, long after their history had expired.

**Cause.** An old rule is kept for a process that may yet come with old events. It kept its tables of recently classified states too, and so did any chunk that had been read by it.

**Fix.** A rule has those tables only while it reads some process.

**Test.** `TestARuleThatIsOnlyKeptTakesLittleMemory`.

**Cost.** A rule that loses its last process fills the tables anew for the next.
