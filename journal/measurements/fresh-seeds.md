# The judge against true time, on fresh seeds

The aim was 100,000 fresh seeds of each kind of story with no fault. **It is met for bad clocks, and not for plays. One run of tight stories was clean, but by luck:** the fault of the run before it was still there.

```sh
go test ./internal/judge/core/counts -run '^TEST$' -plays 1000 -first-play SEED
```

Each thousand was a process of its own, since one for all takes many GB.

| Stories | Judge | Seeds | Failed |
|---|---|---|---|
| Tight | dd2160c0 | 200,000 from 300000000 | 4, [all mended](../bugs/proof-across-a-last-instant.md): a false proof, and three lost ones |
| Tight | 98d9aea2 | 369,000 from 320000000 | 3, all mended: a false proof, a stretch that was only `uncertain`, and a lost proof |
| Tight | 66c94741 | 100,000 from 340000000 | 1, mended: a violation of 0.36 ms in `clear` time |
| Tight | fe7c551b | 100,000 from 400000000 | 3, since mended: [a `possible` stretch that is too short](../bugs/turnover-lengthens-stretch.md) |
| Tight | fe7c551b, with the cure for that missed violation | 100,000 from 500000000 | 0 |
| Plays | fe7c551b | 100,000 from 400000000 | 7, of which 3 are **open**: [a true violation that is reported twice](../bugs/late-member-repeats.md) |
| Bad clocks | fe7c551b | 100,000 from 400000000 | 0 |

The tests are `TestVerdictsOfCloseCallsAgreeWithTrueTime`, `TestVerdictsAgreeWithTrueTime` and `TestVerdictsOnBadClocksAgreeWithTrueTime`. No checker of these was changed to pass a seed.
They keep [the allowances](../decisions/checkers-excuses.md) that they had. They judge `all` rules, counts and sums. Only a quarter of the bad clocks' stories have a pair rule.

Tight stories failed 11 times in 869,000, mostly where members join or leave. So more are to be expected.

## After the seventh release's changes

Each run is of the code of its hour, between 8a9fe7cf and 72a2ce2d unless it says otherwise. Every fault below that was tried on 68146b3b is there too.

| Stories | Seeds | Failed |
|---|---|---|
| Random calls, at 68146b3b: nothing contradicts `clear` | 5,000 from 2000 | 6, [mended](../bugs/late-joiner-stretch-clear.md). Then 0 of 1,200. |
| The same: no verdict behind a frontier | 5,000 from 2000 | 17, [mended](../bugs/undecided-time-unreported.md). A stricter test then failed 4 of 1,200, which that entry explains. |
| Tight | 70,000 from 700000000 and 710000000 | 15 false `possible`s, of which [14 are mended](../bugs/turnover-lengthens-stretch.md). In seed 710002174 a count's 19 ms stay `possible` under `for: 20ms`. By reading, a member's next event has an early message, so its true offset is not relied on. The checker allows that only for a message 3 ms sooner. |
| Tight, after those fixes | 50,000 from 720000000 and 730000000 | 0 |
| Plays | 3,000 from 800000 | 1, [mended](../bugs/late-stretch-at-versions-end.md) |
| Bad clocks | 3,000 from 800000 | 0 |
| Changing rules | 3,000 from 800000 | 5, below |
| The oracle: agreement, late relays, shards, batching | 400 from 900000, in each world | 1, **not traced**: 900082 has 0.3 ms of needless `skew` after a group's witness. |
| The oracle: stretches | 400 from 900000, in each world | 2. Seed 900262 is the checker's: it calls a proof too short, of a stretch that truly lasted 25.8 ms under `for: 25ms`. Seed 900000 is a lost proof after an early message, **not traced**. |
| Weather `nodes` and `nodes-measured` | Days 1 to 200 | 0. Day 67, which once failed as `missed`, passes. |

In three stories of changing rules (800020, 801755, 802673) a member closed while its events were held up, and a true violation of the others still named it. Nothing could have told the judge.
In two (800093, 801591) a new condition listed the same members in another order, while the old version still waited for one. The group goes on under the new order with no `ended` between, as a predicate's identity allows.
