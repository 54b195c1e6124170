# When a returning node copies a checkpoint

An independent test wiped a node, and it was still replaying after 30 s. The choice between a copy and a replay went by the log's bytes alone, as if 32 MiB took a second.
That is near the truth for the model load. With small frames, hubs or few cores a byte takes many times as long, so up to 96 MiB, and a quarter of the checkpoint's size, were replayed whatever that took.

| Option | Outcome |
|---|---|
| A member with no checkpoint always copies one | Not built. It does nothing for an old backup, and each member of a young group must first learn that no peer has one. |
| Copy after a fixed time of replaying | Not built. It cannot tell a replay that is nearly over from one that has just begun. |
| Save the work spent in each checkpoint, and compare the two | Not built. That is the lender's time, on other cores and without the refill beside it. |
| Measure the member's own pace, and weigh what is left by that (chosen) | It is known after a quarter of a second of replaying. It is counted in ticks, so a frozen process does not take itself for slow, and the simulation covers it. |

Only a member that is not ready goes by its pace. A copy closes the judge, and one costly entry should not make a serving node turn its clients away.

A copy is also charged only for the files that differ. Before, a long history put off the copy of an old backup that had nearly all of it, and the second copy that a long first one calls for.

| A wiped node is ready after | Before | After |
|---|---|---|
| `verify`, with 97 MB from 45 s of 70,000 uneven changes a second, on three shared cores. One run each. | 9.3 s | 1.6 s |
| `TestAReturningMemberCopiesWhatWouldTakeLongToReplay`, which allows 5 s | A fifth was replayed by then | In time, and so is an old backup |

The log itself must still cross the network first, since history is read from it.
