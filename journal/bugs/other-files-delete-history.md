# Other files on a disk deleted history

A tester found it, at 29ccf4dc, in two ways.

- A file grew into the free space of two volumes for 20 s. The third node, which always had room, kept 1,019 of 27,500 events.
- With `--disk 0`, one nearly full volume did it: 2,600 of 6,000 were left.

**Cause.** The leader lowered the budget to the measured ceiling, and the shard expired down to that. Each expiry freed space, which the other file took.
The guard against one bad disk was a floor at `--disk`, and so was 0 with `--disk 0`. The sweep of last events and the size of the totals followed free space too.

**Fix.** Sizes that delete rest only on the flags and on the total size of a majority's volumes, less the node's own checkpoints and tables. Package `quota` works them out.
Free space sets the ceiling, which refuses. It still ends the grace of what is undecided, uncopied or undelivered, but only past the budget.
A replica that has not answered for 5 s no longer holds the ceiling down.

`TestFreeSpaceSetsOnlyTheCeiling` and `TestAShortageWithinTheBudgetOnlyRefuses` show it.

**Cost.** Where other files leave less than `--disk` for good, a shard now refuses events once it is full, where it used to shorten its history. That includes nodes that share a small volume, unless `skewmon up` started them.

| Also considered | Why not |
|---|---|
| Leave the volume out altogether | The default of 10 GiB on a volume of 8 would refuse events for most of each day. |
| Count other files that have been there for long | Any wait turns a slow leak into the same loss. |

**A second fix was undone.** A tester put a system's files on a quarter of a volume, and default flags then refused events at 63% and would have expired at 69%.
So for a while a volume's size was the most that other files had ever left to the node. But at its first start a node has only the present to go by, and that [brought the loss back](first-start-deletes-history.md).
