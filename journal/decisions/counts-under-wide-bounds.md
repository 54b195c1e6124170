# Counts under wide bounds, and near their limit

`bench --rule at-least --network` fell 10 s behind, and a majority of 600 near its limit judged about 10,000 changes a second.
All figures are single runs on a busy machine. `BenchmarkCounts` has the cases.

## Dense rules fold

The wrong guess was that the bench's rule needs about 19 of 600 towers. It needs 5, and folding did nothing for it: the search for subsets made it slower, so that now takes ten intervals.
Denser rules make 17,000 to 34,000 witnesses a second. No search could publish those, and yet they never reach the rate of a storm. Their subsets do:
one choice with a few intervals to spare shows over 10,000 violations that share a latest start.

A fold must still cite a proof, and an unlikely one must hide nothing likely. Such witnesses share a point on the axis of HLCs or of estimates, so a tally on each rules out most moments.
In 45 fields, some with false estimates, the verdicts were the same with and without the tallies, and they ruled out no proven witness.

| Change | 19 of 600, µs a change | A sum of about 33 | 320 of 600 | A sum of all 600 |
|---|---|---|---|---|
| At first | 4.5 | 35 | 50 | 435 |
| Fold by subsets | 1.2 | 5.7 | 18 | 193 |
| The two tallies, and a census that goes on from the last | 0.7 | 2.6 | 14 | 78 |
| Give a proof up as soon as too little is left | 0.6 | 0.7 | | |
| Seek no proof for a witness that has no hope of one | | | 5 | 37 |

Those are the search's own CPU time. Leaving out the intervals that are unlikely to meet the opener was tried before the tallies, and is in the second row. HLCs let too many through.

## Sparse rules follow messages once

Walks took 2.8 s of the search's 4.9: far towers are parted by nothing, and it takes a long walk to see that. `track.Pasts` carries a bit for each of a sweep's ends along the stamps.

| Seconds of search for one of events | 5 of 600 | A sum above 10 |
|---|---|---|
| With `Pasts` | 1.4 | 3.0 |
| Stamps read in blocks, and sweeps in batches of 20 ms | 0.9 | 1.6 |

Batches of 30 ms, each in one sweep, saved about a quarter more.

| `bench --network --subscribers 1`, before that last change | 600,000 changes/s | 1.2M for 8 s, with the generator late |
|---|---|---|
| `at-least` | p99 167 ms | 1.5 s, and 0.8 s after it. Both were still rising. |
| `sum` | p99 193 ms | 5.4 s, and rising |

## What is left

- `Pasts` takes about 0.4 µs an event, on one core.
- Each witness names all 600 towers. The bench's 39 subscribers to three towers therefore get every one, and its referee cannot read them in time. With them, 1.2M still falls over 8 s behind.
