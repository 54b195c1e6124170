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
A trace can have no late return, and is judged as before.

A tester found a like fault in `rules status`. A pair that had ended, but whose last span was not yet published, was left out of `clear_since`, which so lay within its violation for up to a second. It now counts (`TestARuleIsNotClearSinceBeforeTheEndOfALeaversViolation`).

**Test.** `TestACountIsNotClearOfAMemberThatHasLeft`, and `TestGivingUpOnAProcessClearsNoCount`.

## In a group of over 64

That fix left out large groups, whose name kept a leaver for the rest of its second. The same fault was suspected there, and showed at the first try: of 100 members one closes at 2,000 ms and another at 2,100, and the second was named in `clear` up to 3,005 though it was back and violated the count from 2,101.
A plain `all` rule cannot have it, since the rest are violated wherever they and the leaver are.

| Weighed | Outcome |
|---|---|
| Doubt a leaver for the rest of the second | Beside one leader, a rolling restart would be a `gap` throughout. |
| Rename at each leaving | 10,000 leavers would publish 50 million names. |
| No span for that time | Verdicts must cover it. |
| **Rename at a leaving once the name is 50 µs old for each member, and doubt the leaver until then** | Chosen. That is 5 ms for 100 members, and at most 20,000 names a second. |

The price is a `gap` while members leave faster than that, and only where they could make up the total. With half of 1,000 members leaving in 3 s beside one leader, 2.7 s were a `gap` and 61,000 names were published, against none and 3,500. The judge's time was the same, and 10% more for 10,000 members (one run each).
Thirty of 100 that leave 20 ms apart give no doubt.

**Test.** `TestALargeCountIsNotClearOfAMemberThatHasLeft`, `TestMembersThatLeaveALargeCountInTurnPutItInNoDoubt`.
