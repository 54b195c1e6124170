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
