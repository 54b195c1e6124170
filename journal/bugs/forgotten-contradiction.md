# A message between members contradicted an `offset`, which still proved

**Found by** an independent test of [an earlier fix](contradicted-offset-lapses.md), and a second reading of its checks. The tests are in `judge/core/clock`, in `leads_test.go` and `lapse_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| With five partners of one slow hub, a true clash of 1 ms was `clear`, and a miss of 1 ms `proven`. | A receiver kept only the four senders that were furthest ahead. | It keeps 1,024 apart, and any more share the greatest of their leads. |
| A message between two members of a group contradicted an offset, which still proved and refuted against a third. | Only two clocks were ever compared. | A group's trials go without both members' offsets, from the candidate's date on. |
| Whether offsets proved a pair depended on batching. | A chain of messages overrules them, but nothing waited for a stamp whose event was not saved. | Such a proof waits as for a relay, and stands if that stays silent. |
| The sixth release's early senders were read as if they had leads. | Leads had been packed into their names. | Leads have a field. Each such sender is given the receiver's drag. |

| Seeds of the world `boasts`, of 1,500 | Before | After |
|---|---|---|
| A false proof | 3 | 0 |
| A missed violation | 8 | 1 |
| A verdict that depends on batching | 17 | 1 |

[Those two are still open](false-offset-unseen.md).

**What failed.**

- An earlier fix took every partner for early while the list was full. Honest clocks that are ahead fill it too, so true offsets stopped refuting and proving in five of the oracle's worlds.
- The group's test first went by the sender's present offset, as a pair's does. An honest clock that had been ahead then lost its refutations against every member. The short tests passed, and the oracle's full sample did not. A clock now keeps the most that it has ever allowed, under its own name among its leads.

**The format.** A memo that has leads has format 65, and all others stay as they were. A shard that copies another's process says whether its judge reads those, and the sixth release's gets the memo without them (`TestACopyThatBeginsMidwayGetsAClocksLeadsIfItsJudgeCanReadThem`).
An export's `doubt` can have `leads`, which the sixth release's `check` refuses.

**Cost.** A memo takes up to 36 bytes more for each early sender. A clock takes 16 bytes more, and now holds a pointer. Replaying a recorded log of the model load took 0 to 4% more CPU, 1.5% in the mean, in four runs beside the old judge on one core of a busy machine.
