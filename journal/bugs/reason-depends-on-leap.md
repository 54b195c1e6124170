# The reason for a long gap depended on when it was judged

Fixed. A pair [leaps](../decisions/past-time.md) over the time in which one side is unknown, if the other's events are already saved. A cluster that has sealed a listed process instead judges its gap as it passes.
So `check` on exported events did not find the same skew as the cluster. All of that time was `uncertain` in both.

In `TestALongGapHasTheSameReasonsWhenItIsJudgedLater`, one process is unknown from 1 s to 12 s:

| Its partner is 20 ms fast | `skew`, as it passed | `skew`, later | Now, in both |
|---|---|---|---|
| From 5 to 7 s | 4.9 to 7 s | None | None |
| From 0.8 to 3 s, and 9 to 13 s | 0.7 to 3 s, and 8.9 to 13 s | 0.7 to 13 s, with 6 s in which both clocks were good | 0.7 to 2 s, and 12 to 13 s |
| From 1.4 to 1.7 s | 1.3 to 1.7 s | None | 1.3 to 1.7 s |

| Option | Finding |
|---|---|
| No leap | Retiring one of 10,000 members cost 12.1 s of CPU without it, and 3.0 s with it, when the leap was added. |
| No leap in `check` | Not built. A cluster leaps too, whenever it has waited for the gap's end. |
| A summary of each clock, at which a leap stops | Not built. Skew lies between two clocks, so it would have to hold the bounds. And the returning process's clock counts for the whole gap, which a cluster may have published before the return. |
| Every gap is `gap` throughout | Not built. A step across a quick restart would lose its only `skew` span. |
| A gap is `gap` after its first second | Chosen. The reason is true, and follows from the events alone. |

A leap now starts only after that second, so a pair steps through up to two seconds of a gap where it took one. Skew that outlasts the gap is published from its end.
`all` rules sum up their members' clocks on arrival, and are unchanged.
