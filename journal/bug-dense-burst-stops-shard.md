# Open: a dense burst under a count stops its shard

It is what remains of [the burst at one reading](bug-count-burst-stops-shard.md), and came with the new judge. Two unmeasured members of a count make their changes 100 ns apart, at the same readings.
With 40,000 each, unrelated senders saved nothing for the last 11.5 s of a 20 s run. With bc6d8532 they waited 0.2 s. The judge alone takes:

| Changes each | 100 | 200 | 400 | 800 |
|---|---|---|---|---|
| Seconds | 0.03 | 0.17 | 1.4 | 12.5 |

**Cause.** Each label is a candidate, and all the burst's earlier states are within its reach. Where several states begin at one label, `court.seek` first searches with no anchor.
No proof exists, so `antichain.Pairwise` tests every pair again for each candidate, which is cubic. A profile puts 83% there. `thinBursts` does not apply, since these states have a length.
Nothing bounds one visit of a count, as `pairs/arrears.go` does for a pair, so the whole shard waits. Sums and plain `all` rules share this search, and were not tried.

**Left to try.**

- Seek a small group's proof from each anchor only. That leaves it quadratic, as does `itemsAt`, which lists all that is within reach for each candidate.
- End a window where its candidates times their terms pass a budget, and owe the rest. These labels differ, so a window can part them, and only the count would be late.
- Leave out of the search for a proof a state that is shorter than its clock's uncertainty and received no message, if a witness needs two such.

`TestABurstOfCloseReadingsCostsInProportion` is expected to fail.
