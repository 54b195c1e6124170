# A count was `clear` of a member that had left, and had come back

**Found by** giving counts the test of [late restarts](late-restart-dated-late.md), which only pairs and plain `all` rules had had. It showed in 20 of 900 stories, and in 5 once that bug was mended.

**How it showed.** b matches a count's pattern, and closes at 100 ms. The count of a and b is `clear` up to 105. b was back at 102, which is saved 6 s later, and a late verdict of a and b then lies in that span.
The contract says: "A late verdict does not contradict a `clear` of the same members."

**Cause.** Verdicts name a leaver for a reach longer, since a witness may still cite its last state. The spans of that time took the name too, though nothing was known of the leaver.

| Weighed | Why not |
|---|---|
| Doubt every leaver while it is named | A follower that closes beside one leader would give a `gap`, and an alert. |
| Publish no span there | Verdicts must cover the time. |
| Rename at once, and give a witness that cites the leaver a name of its own | A stretch would keep that name for as long as it lasts. |

**Fix.** A leaver is named only while one of its states that count is within reach, and is doubted meanwhile. So the time is a `gap` only just after a close in such a state, and only where the rest would make up the total.
A trace can have no late return, and is judged as before. So is a group of over 64, whose names are those of a whole second and do not say who is present.

A tester found a like fault in `rules status`. A pair that had ended, but whose last span was not yet published, was left out of `clear_since`, which so lay within its violation for up to a second. It now counts (`TestARuleIsNotClearSinceBeforeTheEndOfALeaversViolation`).

**Test.** `TestACountIsNotClearOfAMemberThatHasLeft`, and `TestGivingUpOnAProcessClearsNoCount`.
