# Fixed: replicas parted after history from ahead of the present had expired

**Found by** reading `Expire`.

**How it showed.** Two members of a `pairs` group bring measurements that date them ahead of the cluster's time, and their history expires. A newcomer joins at the present, and clashes with one of them in that lost time.
A replica that had run throughout gave a `gap`. One that was restored gave **`clear`**.

**Cause.** A rule judges newcomers from where all its members are kept, but from no later than the present, or one wrong label would have everyone refused.
Before that label a newcomer visits every partner, since the index is a cache that may or may not still have what is lost. Between the present and what was really kept, it trusted the index.

**Fix.** The rule also keeps the label that is not clamped. Before it, a member visits those partners whose history begins ahead of the present, and finds the `gap`.
To visit everyone up to there would have cost a large group the square of its size in each step, for as long as the labels were ahead.

**What remains.** Such a clash is not reported, as [the promises](../../docs/promises.md#where-p3-is-missed) say of history that is not kept. Counts' replicas agreed.
A count had no `gap` there either, since a late pass had no spans. It now publishes its gaps where history is lost (`TestACountsNewcomerMeetsAGapWhereHistoryAheadOfThePresentHasExpired`).

**Test.** `TestANewcomerMeetsAGapWhereHistoryAheadOfThePresentHasExpired`.
