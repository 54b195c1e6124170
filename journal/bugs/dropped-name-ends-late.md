# By design: a pair whose dead member is dropped ends only with the wait for it

**Found by** an independent test of changes of rules.

**How it shows.** b closes or dies at 3 s, and a change at 5 s takes it off a `pairs` rule. The pair has no `ended` until `max_silence`. Its alert resolves, and reports count its violation only to 3 s.

**Cause.** The pair exists until 5 s, and b may yet report what it did until then: it may have been cut off, or have restarted. So the last span waits, as it would with no change.
An `all` rule ends after 5 s, since a late pass can go over that time again. Pairs have none.

| Weighed | Why not |
|---|---|
| Seal b up to the change, at once or after a minute | Its backlog would be refused, and a true violation lost, for the sake of an earlier `ended`. |
| Publish an empty `ended` at 3 s, and go on if b returns | It would say that the pair is over while its time is undecided. The `gap` and a second `ended` would still follow. Not built. |

`skewmon retire` ends the wait at once.

**Test.** `TestAPairWhoseSilentMemberIsDroppedEndsWithTheWait` has both outcomes.
