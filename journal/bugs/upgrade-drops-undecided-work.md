# An upgrade from the fifth release dropped work that its checkpoint did not list

**Found by** independent tests of upgrades, on real clusters. In each case every event was acknowledged.

| Story | What came | Cause |
|---|---|---|
| A pair waits for a silent member, and its violation needs a healthy relay's events | `uncertain`, for good | A process with no task was replayed only from the front. |
| A newcomer's backlog is saved after the last checkpoint, and all nodes are killed | Only lost time | The same. |
| A listed member's first events come after the upgrade, at another shard than its rule's | No verdict at all | The same, and lost time was published only for history that had expired. |
| A count's member is cut off under the fourth release, and returns after the upgrade | Its time stayed a `gap` | The bridge notes a debt only for time that it has searched itself. |
| A second holder of a name is noticed after the upgrade | The time before stayed `clear` | The new judge doubted only its own time, and the fence cut late gaps. |
| An upgrade just after a split | Standing alerts resolved | Each half published the spans that the old judge owed for both. |

**The common cause.** The new judge began as late as the old one's tasks allowed, and the fence dropped all that it said of earlier time. But the old judge was done with that time only for the events that it had.

**Fix.**

- The new judge gets everyone's events from up to `max_silence` before the front, or from the oldest task, as far as two million events reach. A count's members are also replayed from its slowest one, whatever that costs.
- The fence knows how far each process had got. A violation that needs a later event is news, whatever its date, and so are late gaps, extensions, and a newcomer's predicates.
- A contest of a name reaches back before the new judge began. A copy that comes too late for it is lost time.
- What is owed is published only by the shard that has the predicate then.

| Not chosen | Why |
|---|---|
| Replay all history | An hour of the model load is 4 billion events. |
| Load a relay's events when a walk needs them | The old chunks' memos would have to be converted inside the judge, for good. |
| Give a count's late member a task | The fence would compare all verdicts since then one by one, between judges that cite different witnesses. |

**The price.** A takeover from the fifth release judges up to two million events again, which takes about a second.
A shard at the model load reaches only a few seconds back. Beyond that, a newcomer is still refused or gives lost time, and a candidate that needs a relay is [still `uncertain`](busy-upgrade-forgets-relays.md).
None of this concerns the sixth release, whose checkpoint the new judge reads as it is.

**Tests.** Those in `inherit_backlog_test.go`, and `TestAShardPaysOnlyTheSpansOfItsOwnPredicates`.
