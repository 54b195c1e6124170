# `check` is very slow on some wide rules (open)

**Found by** the project's own [benchmarks](check-speed.md). Each case was run again on two cores.

| Trace | Time |
|---|---|
| A `pairs` rule, and ten events with keys of their own from each of 6,000, 12,000, 24,000 and 48,000 processes | 0.7, 1.7, 5.4 and over 25 s |
| An `all` rule over 600 unmeasured members that nearly holds, with 100,000 events in 0.1 s | Over 25 s, all in the search for witnesses |
| 600 files joined, with false offsets in 12, and 100,000 to 400,000 events | 0.2 to 0.6 s, so this did not show |

**Cause.** A state has one of 32,768 classes, and a pair is raised whenever its classes meet. So chance raises a fixed share of all pairs, which grows with the square of the group. A cluster does the same.
The `all` rule has some 5,000 events within each epsilon, and a search goes over all 600 members.

**Not tried.** A wider hash in the registry would end the first, at a cost for every event of every such rule.

`TestMembersWithKeysOfTheirOwnRaiseFewPairs` shows the first, as an expected failure.
