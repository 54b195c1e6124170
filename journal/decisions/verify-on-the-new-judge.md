# `verify` on the new judge

## The problem

`verify` knew a pair rule and a plain `all` rule. It demanded each true violation by its cited intervals, which a count or a rule with `for` does not owe.
And it broke P5 on the new judge, for doubts that the contract now allows.

## Options

| Option | Why not |
|---|---|
| Counts on the channels as they were | A state lasts 1 to 5 ms, and a date may be 10 ms out. No `clear` span could be shown wrong. |
| Slow processes of their own | No fault would hit them. |
| Slow down some towers | That takes load from the pair rule's tests. |
| **A slow bit in the fast states** | Chosen. Each process keeps to odd or even channels for about 250 ms, so a stretch also spans many states. |

A pair, a count and a sum are all one form: terms that add up to a threshold. The checker computes when that surely held and surely failed, from true times alone.
A change of rules is checked by the times in its answer, and either version passes between the first and the last of those.

## What P5 allows now

| Allowed on healthy clocks | The contract's sentence | The checker's evidence |
|---|---|---|
| `skew` beside an unmeasured sender, after a fast clock was heard | "Only measured bounds can clear such a bystander" | The member's own HLCs |
| `skew` while frames were late | "Time that a late frame leaves in doubt is `clear` only by its bounds" | How long its events waited to be acknowledged |

In return, a pair's true violation in such a span must be reported. Before, any `skew` span excused it.

## What it found

| Finding | Cause |
|---|---|
| Hundreds of `clear` spans of microseconds inside a count's violation | Messages ordered two changes against their dates, so no witness covered the time between. It is now `skew`. |
| A few more of those, 3 in 50 s | A step ended inside the crossing, at the newest event of a member that did not change. Or what followed was waiting for a relay. |
| All three nodes stopped for good after a clock had been 8 h ahead | Every tower's HLC was then above the HTTP senders', and with no shared bounds nothing ended a walk for test 3. Each went back to the step. |
| 9 to 16 s to catch up after a blackout of 3.4 s, at 6,000 changes a second | Half was stretches, whose hundreds of ended witnesses each sought a proof at every finding. The rest was counts, which walked 250 ms for a proof of two states that test 2 had already parted: 551 million stamps. |

Each of the last two fixes was run alone, once, with three nodes on four busy cores. From the nodes' being ready, catching up took 13.0 s before, 10.4 s with the first, and 1.9 s with both.
A wrong guess came between: that the walks were those of near misses. Leaving those out gave 8.6 s, within the noise, and was undone.

## The walk under a drag

| Option | Why not |
|---|---|
| Remember which events do not follow a stream | A replica without the cache reaches expired pages, and says `relay` where the other says `possible`. |
| Say `relay` past some length | It hides every such violation for as long as the drag lasts. |
| End it by the dates alone | A recorded story has a clock 100 ms fast with no sign, and got a `possible` that a chain refutes. |
| **End it by the dates, and then look 512 events further for a chain only** | Chosen. The first version waited for missing events there too, and an export that began in a drag gave `relay`. |

The price: if an unmeasured clock is over two epsilons ahead with no sign, all HLCs are dragged, and the chain is longer than that, a violation that messages refute is `possible`.

## What it does not check

It does not know which shard has a predicate, so it cannot hold each to its own shard's time. Counts have no check of P5 but for needless `skew`.
A `possible` stretch may be as much too short as its members' events waited to be acknowledged.

The planted skipped fsync was expected to break P1, and breaks P3, on the old judge too: after the blackout every node has lost its log and refuses to serve, also 20 s into a run. Its patch now says so.
