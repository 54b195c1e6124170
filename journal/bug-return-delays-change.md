# A process that returns during a hold can make the change apply late

Open. `TestAReturnInAHoldDoesNotDelayTheChange` plays seeds 3549 and 3738 of the members' stories. ddd3f41 fails both alike.

A [hold](bug-held-without-shard-0.md) promises that the shard's floor stays where it is. But saving goes on. If a process that was given up on returns, `welcome` starts its `RULE/via/P` predicates, and `floorOf` counts the end of each that hands over to the pair's present version.
That end can lie beyond the floor that the shard gave. The change then applies from there, and the time in between is judged by the old rules.

| Seed | Stated date | Applies from |
|---|---|---|
| 3549 | 42.000001 ms | 1 ns later |
| 3738 | 136.7 ms | 1,200 ms, up to which the pair's history had expired |

The audit is right. An ordinary hold lasts milliseconds, so the return must fall into those, or into an outage of shard 0.

Leaving those ends out of the floor is no fix: the late predicate relies on the pair to report its last moment, and a change dated before that would withdraw the pair. The return's predicates would have to be cut at the date, or started only once the hold ends.
