# An edge rests within its fold

## The problem

In `storm` every tower is on one channel, so each change is a violation with six neighbours. The [new judge](pairs-in-the-new-judge.md) took 3.5 times the old one's CPU there, and 6 times with wide bounds.
That had looked like a matter for later tuning. The first run of a cluster on it showed otherwise: nodes of two cores fell over 10 s behind, and missed 35 to 63 million deadlines in a run of 6 s, where the old judge's p99 was 131 to 777 ms.

Only the last violation under a proven fold was tried. But each edge still paid for every window: a join, the last candidates of the window before, and a run of its timeline. That is 18 µs, ten times for each fold.
And the rest of the window in which a fold began was tried whole, so longer windows, as in a backlog, cost more and not less.

## The decision

Nothing of a predicate is published until its fold ends. So its edge is not searched until then: it owes that time, as an edge with too much work already could, but holds no member back.
It is then searched in slices, short ones until the fold cites a proof, and one leap from there to the fold's last violation.

CPU ns an event in `BenchmarkTowers`, on one core of a busy machine. Each is one run, and such runs vary by up to 30%. The changes add up from top to bottom.

| | `storm` | `farstorm` |
|---|---|---|
| The old judge, from an earlier day | 610 | About 800 |
| Before | 2,750 | 4,930 |
| Rest, and search in slices; count what is passed over as one item | 760 | 1,770 |
| Keep the fold's end beside the line's other copies | 670 | 1,600 |
| Seek the last violation among overlaps only | **510** | **810** |

| Not built | Why |
|---|---|
| Move the rule's members only every 100 ms | Folds are not aligned, so a verdict could wait twice as long. Aligned ones would put all the work in one burst. |
| Join only the last 2 ms of a fold | The storm's rate would then be guessed from a slice that was chosen for having a violation. That is too high for sparse edges, and nothing may fold below the rate. |
| Rest behind a candidate that waits, with no fold open | Its 5 s and the next one's would add up. |

## Wrong guesses

- I took `farstorm` for slow because its folds have no proof. They have, by messages. The cost was listing every near miss, only to drop it.
- An edge that may rest whenever its fold is open never catches up in a silence: each wake opens a new fold. So only a new window lets it rest.

## What a second reader found

**Up to 100 ms of a storm was `clear`,** 3, 8 and 3 times in three runs with nodes of one core that fell behind. A leap trusted its last violation to lengthen the fold, since it had tried that one and it waited for nothing.
But a near miss with the same label comes first in the queue, and may wait for a relay. The fold was then published for want of patience, with its old end, and nothing stood for the time that was leapt over.
The leap now lengthens the fold itself. Four such runs then had no wrong verdict, nor had one that kept up.

**A violation that stood after a storm was in no verdict,** if the last fold had taken it in. One of a pair's now gets its own once it has lasted longer than a fold may.

| Not built | Why |
|---|---|
| Have the fold cite its newest violation | A proven fold could not cite a `possible` one. |
| Publish each that outlasts its fold's end | In a storm the last one always does, so verdicts would double. |

## Limits

- A fold with no proof still tries every candidate, since it must cite a proof if there is one.
- The pairs of a group leap, but do not rest.
- An edge can be 100 ms behind when its storm ends, and that time is then searched whole.
