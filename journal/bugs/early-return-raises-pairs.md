# Fixed: members that got ahead of a large group raised all their pairs

Benchmarks found it: when 10,000 members joined at once on busy cores, the Go client's `Flush` did not return. The client was not at fault. With three nodes on two cores, beside two busy loops, it showed in both of two runs.

**Cause.** The nodes fell a few seconds behind, and a few members' backlogs got through before the rest. The registry kept no interval that ended over 2 s ahead of nearly all members, so each such member had all its pairs raised, about 6,000 in each shard. Each of those intervals also sorted the whole group. The judge then never caught up, and nodes take no more while it is that far behind.

**Fix.** Such an interval waits among the open ones until the others come near. To put it in the ring would have kept all later ones from being dropped.

| In that setting | Before | After |
|---|---|---|
| Unsaved events after 25 s | 87,000 and 97,000, and growing | 9,900, and falling |
| `Flush` calls that had not returned | 9,991 and 10,000, after 15 s | None, after 7.7 s |
| An unrelated pair was late by | 37 and 39 s | 18 s |

The last row is [a lack of cores](late-under-load.md). Without the busy loops it was 1.5 s even before.

**Cost.** Up to four intervals for each member may wait, and each look at their class goes through them. Past that, or ten minutes ahead, or under a rule about shared list items, the member's pairs are still raised. A checkpoint holds those that wait.

`TestMembersThatReturnLongBeforeTheRestCostByTheirNumber` shows it.
