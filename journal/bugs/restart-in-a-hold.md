# A possible violation was lost between two versions of a pair, when a member returned

Fixed. It had two causes. Seed 843 of the members' stories, with [holds](held-without-shard-0.md), lost a `possible` violation. ddd3f41 loses it too.

Epsilon is 5 ms, and a pattern names `b` and `c`.

| Time | What happens |
|---|---|
| 3 to 5 ms | `b` is on a channel. It then closes, which ends the pair. |
| 4 and 7 ms | `c` closes two runs. It is given up on in between. |
| 8.7 ms | A change of rules names `c` outright. |
| | A hold for the next change begins. |
| 9 ms | `c` starts a third run, on that channel. |
| 10 ms | `b` starts again. |

The two intervals are 4 ms apart, so they pass the four tests, and a `possible` violation is due. None was published. The audit is right to ask for it: it reports such pairs across restarts everywhere else.
The states never coexisted, and no time is wrongly `clear`. On clocks that are 4 ms apart they could have.

## A gap that outlasts the running version

The first guess was `admission.resume`, which takes it that earlier versions have matched what is saved, while in a hold nothing has been. That is not what this story shows.
Printing the live predicates and arrears after each step showed that the violation was lost before the hold began. Neither the hold nor `b`'s restart is needed: `TestAReturnIsJudgedBeyondTheVersionThatItRestarts` has no hold, and lost it too.

1. `b` closed while `c` was given up on. Both versions of the pair retired, and the second left an arrear from 8.7 to 25 ms.
2. `c` returned at 5 ms. A pattern named it then, so it got a new pair up to 8.7 ms. Under the next rules it is listed, and a listed member's return starts no pair: the arrear is for that.
3. `welcome` skipped the arrear, because a pair was running that began before it. It never asked where that pair ended.

`arrear.leftBy` now walks all the pair's versions, and yields each part of the gap that none of them covers: before the first, between two, or after the last. Each is judged as `RULE/via/P`.

The other option was to let a listed member's return start pairs with those who have lately left, as a pattern's member's does. It was not built: the arrear already covers that time, so one of the two would have to give way, by the same walk.

## A version that has not had its turn

The first guess was then written off, too soon. With holds that exempt nothing, seed 15572 still lost a violation, in just that way. `TestMembersThatRestartInAHoldLoseNoViolation` is its short form.

1. Both members have closed. In a hold, `c` restarts at 5 ms, which starts a pair that cannot run yet.
2. `b` restarts at 4 ms, which puts a version before that one. `resume` tells it that all of `c`'s saved openings have been matched with `b`'s first run.
3. It hands that note on at 5 ms, and the later version skips `c`'s opening at 6 ms.

By the code, a rule without credit or both restarts in one batch would do the same. The note now stops where the later version's sweep stands. Without the note, a version that had run would report its matches again, so the test also plays the story with no hold, and counts the reports.

The checks are those of [the other fix](return-delays-change.md#how-it-was-checked).
