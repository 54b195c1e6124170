# A pair's next span could begin inside the gap that ended it

Fixed. The members' stories with [holds](held-without-shard-0.md) showed it in 22 of 30,000. The spans share 1 ns in 17, and from 1 to 81 ms in 5. It needs no hold, and ddd3f41 has both sizes (seeds 3281 and 28728).
Verdicts keep their order by `from`. In the stories that were read, the `clear` time is truly clear, but a reader is told two things about it.

| Seed | What was published |
|---|---|
| 3281 | One member is given up on, and the other closes at 46 ms. The `gap` ends 1 ns later. Both return, the second at the very reading at which it closed, and the next span is `clear` from 46 ms. |
| 24276 | A member that was given up on returns with old runs, and closes again. The pair ends with a `gap` up to 2,870 ms. The member's next run begins at 2,789 ms, and is `clear` from then. |
| 10311 | Two members of an `all` rule begin runs at one reading. One witness of that moment is `uncertain` for a `relay`, for 1 ns. Another is then `violated` at that moment. |

The first two were the product's fault. `admission.passed` keeps a new version of a pair out of a gap, but knew only those that `noteGaps` recorded, for a member that was given up on when the pair ended. In both, the member that comes next had closed instead.
A directed test showed more than an overlap: a violation in that time was published twice, under `RULE` and under `RULE/via/MEMBER`.

## The fix

| Change | Why it is not enough alone |
|---|---|
| An end raises the name's order to its span's `to`. An empty end always did, so the order depended on whether the last span had already been published. | It mends 3281. In 24276 it would hide the overlap, and still repeat a violation, dated at the gap's end. |
| `noteGaps` also records a gap for a member that closed inside it. | It cannot serve for 3281: a version that began 1 ns after the return would not match that opening with what had just closed. And it lost a `possible` violation that opens at the gap's very end, which the first return's late predicate leaves to a pair that no longer exists. |
| `welcome` acts on any return that has missed time, and not only on the first after a seal. | It mends that loss, since the new late predicate asks the new pair where it begins. |

To keep the pair alive until its closed member passes the gap was not built. That member may never return, and the end would wait for `max_silence`.

`TestASecondRunWithinAGapIsJudgedLateLikeTheFirst` is that test, and `TestAPairThatComesAgainOrChangesItsKindJudgesNoTimeTwice` plays the seeds.
Of 30,000 stories without holds and 30,000 with, 19 and 25 judged some time twice. None does now.

## The third seed was the audit's

History expires in that story. The search for a chain into one witness goes back to events of `c` that are gone, so that witness is rightly `uncertain`. The other cites another run of `d`, needs no such search, and is rightly `violated`. Both begin at 9 ms.

A verdict that cites intervals marks only a moment, as the oracle's `checkOverlaps` has always held. To date the second 1 ns later would make a violation's `from` depend on expiry.
The stories' audit now lets two such verdicts share a nanosecond, if they cite different intervals.
