# Fixed: a report counted folded, uncertain and violated time twice

A late fold under `RULE/via/MEMBER` may cover time that the rule's own folds cover, and `folded_ns` added both. It was noticed while [a group's violated time](count-reported-twice.md) was mended.
The other columns had the same mistake:

| Column | When | True | Before | After |
|---|---|---|---|---|
| `folded_ns` | A late fold overlaps another, of a group or of a pair | 100 ms | 200 ms | 100 ms |
| `uncertain_ns` | A late gap, as for a contested name, overlaps other doubt | 100 ms | 200 ms | 100 ms |
| A pair's `violated_ns` | A retired process returns, with a violation that stood across a change of rules | 4 s | 8.00 s, at least 7.98 | 4.00 s |
| A group's | The same | 4 s | 5.27 s, at least 5.26 | 4.00 s |

The last two are from a real node, and are alike with and without clock bounds. We had held that two violations of a pair never overlap. But one violation may be reported twice, and a late verdict counts all that it cites.
The second report also has a later `from` and the whole overlap, so their sum lay past its end. The end is now taken from when it began.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Read the verdicts around each late one again | Exact while they are kept, and needs no memory. But 5 s of verdicts take 230 ms to read, and one contested name in a large group makes thousands of late gaps. |
| Give each pair a group's 4,096 periods | 118 MB for each column at 1,800 pairs, in every checkpoint and reader's view, and a write for every violation. |
| List the new parts of late verdicts, as for a group's witnesses | The rule's own verdict may come second, and a report that reads it again cannot know that. It would also list every late fold. |
| **Remember the newest counted time, and list only what is repeated** | Chosen. The order does not matter, and mostly nothing is listed. A report that reads verdicts again counts them whole, and takes the repeats off. |

Of a pair's violations, at first only those were remembered that are late, long, or were going on before their `from`. That was [not enough](#an-independent-test).
`BenchmarkFollow` took 144, 170 and 152 ns a verdict before, and 148, 155 and 166 after, in alternating runs.

## Memory

Pairs share 131,072 periods in a column, with at least 8 each. A group has 4,096, and idle pairs have 1 MiB in all.
At first they stayed until that was full, and `TestNamesThatLeftCostNothingOnceTheirHistoryExpires` saw its checkpoint grow by 130 KB. They now also go when their verdicts expire.
A late fold or gap in forgotten time counts whole, so it can still repeat that. To leave it out would be wrong more often: a late gap lies mostly over clear time, and lost time is always old.

## An independent test

On three nodes, a process was retired, epsilon was changed, and the process returned with violations that spanned the change. That ran for 38 pairs at once: listed and by pattern, with and without offsets, and with folds.
The nodes' reports agreed, also after `kill -9` of all. A name that was contested in a skew window had 8,187.7 ms uncertain, exactly the union of spans that add up to 14,357.7. But violated time still counted twice:

| When | Seen on | True, ms | Estimate (least) before | After |
|---|---|---|---|---|
| A short violation begins within its clock bounds of a gap's end at the change, and is reported late and on time | Nodes | 120 | 240 (212) | 121 (107) |
| It is reported on time on both sides of the change, and its bounds are wider than it is long | Nodes, and the index alone | 100 | 200 (0) | Within 1 ms, on the index |
| A fold cites it too | The index alone. Five tries on nodes did not bring it about. | 100 | 200 (96) | Within 1 ms |
| The first report's time is forgotten | The index alone | 400 | 800 (800) | Within 1 ms |

| Option | Outcome |
|---|---|
| Count a late violation only inside its rule's gaps | Not built. One that waited for a relay has a doubt of one nanosecond. |
| Go on remembering long violations, and take forgotten time as counted | Not built. 32 ordinary ones after a gap would take all its late ones out of the estimate. |
| **Remember those that may have begun in a gap, in a relay's doubt or before the rule ran, and take forgotten time as counted** | Chosen. Only there can a late one begin. A pair's first violation has a field of its own, so most pairs still have no spans. |

`BenchmarkFollow` took 160, 166 and 165 ns a verdict before, and 164, 180 and 176 after, in alternating runs.
A resumed violation was also taken to begin at the end of its start's bounds, which put its end late by their radius: 2,008 ms for 2,000. It now begins in their middle.
The estimate can still be long by up to that radius at each change, as in 665 ms for 655, since a start within the bounds does not show that it resumed.
