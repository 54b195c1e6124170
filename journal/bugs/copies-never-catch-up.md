# Open: between distant nodes, copies may never catch up

**Found** by an independent test of the system's limits, in the sixth release and the fifth.

**How it shows.** Two shards, nodes 100 ms of round trip apart, and 20 MB of states a second, which is held. A node that leads a shard is killed. The rule then falls behind by a second each second for as long as the load lasts, and nobody is refused.
Saved violations came 31 to 44 s late. At 50 ms three runs were 18, 6 and 0 s behind.

**Cause,** by reading. A session that is up to date moves up to 8 MiB in one entry. A new one reads history in entries of 256 KiB, and `Importer.round` commits those one at a time. So to catch up is slower than to keep up.
Whatever else ends a session does the same: a change of rules, a new leader or a split. Nothing makes the home refuse for an importer that lags.

**Not yet tried:** to propose a reply's entries together, and to refuse senders before their copies are 10 s behind.

**Test.** `TestHistoryIsCopiedInFewRoundTrips` is expected to fail: 4 MiB take about 15 commits, one after another. It does not test the refusal.
