# Not a loss: reported violations in `clear` time, on starved cores

**Found by** an outside checker that knows true time, while two shards were cut apart: 167 violations inside `clear` spans in one run, and none on quiet cores.

**Reproduced** with six nodes and 600 senders on two cores: 2,432 of 61,642 true violations. The checker was changed to print each, and the events of ten senders were kept.

| Of those 2,432 | |
|---|---|
| Without a verdict of their own | 0 |
| How far inside the span: median, most | 9 ms, 66 ms |
| Width of the members' bounds, for the 9 whose events were kept | 99 to 431 ms, and in each more than that distance |

**Cause.** The violation and the span beside it are both dated by the same labels, and those were up to 68 ms from true time. The probes between starved nodes were slow and lopsided,
so one sender had bounds of −98 to 219 ms and an estimate of 25 ms, where its clock was right. The checker allows a date 5 ms. [The manual](../../docs/verdicts.md#what-counts-as-a-violation) allows it the bounds.

**A wrong guess** was that late copies or answers between the shards put a candidate behind a span. The cut matters only as load: the same showed in the run's second second, long before it.

| Weighed | Why not |
|---|---|
| Make the time within the bounds of each violation `uncertain` | A slow network is not skew, and each violation on a far path would have two more verdicts. The earlier side would also hold every `clear` span back by the widest bounds that may yet come. |
| Date by the last narrow measurement while wide bounds allow it | Not tried. A far path never has one, and a clock that is slewed there is followed only by its estimates. |

So with wide bounds a violation's edge can lie in `clear` time by the true clock. No judge can date an event more closely than its bounds.
