# Fixed: a stretch whose start or end was unseen was `clear`

A tester found three cases. 29ccf4dc has them too.

| Case | Cause | Fix |
|---|---|---|
| A pattern's member was retired while alive, 6 s into a clash of 12 s under `for: 9s`. Those 6 s were `clear` on the cluster. | Its leaving ended the predicate, so the stretch and the short gap were weighed as if nothing could follow. | A stretch that adjoins a seal, or the return from one, has no known length. `all` rules and counts had the same fault if every member was sealed. |
| `check` cleared a pair's stretch that an export cut off, if the clocks had bounds. | The cut was looked for only when the pair stopped. With bounds, the other stream's last event ends the stretch before that. | It is looked for wherever a stretch ends. |
| A backtest cleared a stretch whose start had expired. | `joinsMidway` went by the first event's name, which is that of the state's opening. For a state that never changed, that is seq 1. | It goes by the event's own seq. |

The first test of the third case passed without the fix, since its trace also ended within the stretch.

**Cost.** A short match with which a sealed member returns is `uncertain`, however long it was away, as a listed member's is.

`stretch_sealed_test.go` shows all three, for each form of rule.
