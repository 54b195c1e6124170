# Fixed: a report counted folded, uncertain and violated time twice

A late fold under `RULE/via/MEMBER` may cover time that the rule's own folds cover, and `folded_ns` added both. It was noticed while [a group's violated time](bug-count-reported-twice.md) was mended.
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

Of a pair's violations, only those are remembered that are late, long, or were going on before their `from`.
`BenchmarkFollow` took 144, 170 and 152 ns a verdict before, and 148, 155 and 166 after, in alternating runs.

## Memory

Pairs share 131,072 periods in a column, with at least 8 each. A group has 4,096, and idle pairs have 1 MiB in all.
At first they stayed until that was full, and `TestNamesThatLeftCostNothingOnceTheirHistoryExpires` saw its checkpoint grow by 130 KB. They now also go when their verdicts expire.
A late verdict in forgotten time counts whole, so it can still repeat that. To leave it out would be wrong more often: a late gap lies mostly over clear time, and lost time is always old.
