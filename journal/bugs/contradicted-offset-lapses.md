# A contradicted `offset` was believed again after 10 s

**Found by** an independent test of clocks.

**How it showed.** An HTTP sender vouches for 2.5 ms and is 100 ms fast, which every arrival shows. After an outage of 12 s, its backlog had 13 false proofs, and 13 true overlaps were `clear`.

**Cause.** A contradiction counted for 10 s of arrivals, and the clock's recorded lead went with it. A backlog's first events arrive late, so they contradict nothing.

**The same mistake elsewhere,** each shown by a test before the fix:

| Contradicted by | It lapsed |
|---|---|
| An arrival | Also for rare posts, or on a path that had slowed |
| An arrival | At once, if a new offset was disjoint from the last, as a time daemon's narrow ones often are |
| Measured bounds | In an outage, whose bounds are wide |
| A message from the partner, over epsilon early | 10 s after any slower message of that partner |
| A message under epsilon early, or a chain | It never counted |

**Fix.** [The decision](../decisions/what-mends-an-offset.md) has the rules, the options and the cost.

**Tests.** `judge/core/clock/lapse_test.go`, and the oracle's world `boasts`, which had not been run since the judge was replaced.
