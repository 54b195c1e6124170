# No fix: a count's witness has a second verdict when its silent member is back

**Found by** an independent test in which one member of each count holds its events back for 7.5 s: 1 of 129 witnesses.

**How it shows.** b and c violate a count from 0.8 s to 7.4 s. c's events after 1.5 s are late, so the rule publishes a `gap` from there, and has reached 4.1 s when they come. The same witness then has another `violated` verdict, from 4.1 s.
Its `message` says that it was reported before. Totals, reports and alerts count it once.

**Why it stays.** The `gap` is out, and no verdict is taken back. The time from 4.1 s must have some verdict, and only that witness holds in it.

| Option | What it breaks |
|---|---|
| Go on with the `gap` until the witness ends | The newest verdict says `uncertain` of a proven violation, perhaps for days. |
| Publish nothing until it ends | Time has no verdict, and a follower still has the `gap` as the newest. |
| Wait for the member, and publish no `gap` | The other members' violations would be over 10 s late. |
| Cite the intervals from later events, as after skew | It is the same violation, and readers could no longer tell. |

A violation that outlasts a skew window is reported again for the same reason. A client that counts `violated` lines should leave out those with that `message`.

**Test.** `TestVerdictsAgreeWithTrueTime` allows a second verdict of a witness only with that mark.
