# The silence of a good clock that was sealed on a slow link was called skew

Stray `uncertain: skew` had been seen on good clocks [at the disk limit](../decisions/two-disk-limits.md#an-independent-test) and [after cuts between shards](pause-on-several-shards.md#the-cut-of-30-s-still-misses-5-s). Neither was traced.
These runs sought it on real nodes. They shared four cores, so most were starved.

| Run | `skew` |
|---|---|
| `verify` on six nodes and two shards, with `--disk-limit 4MiB`: 40 towers, two cuts of 20 s | None |
| The same with 10 towers, and cuts of 20, 12 and 30 s | None |
| No limit, 200 towers, and cuts of 32, 5 and 32 s | None |
| Three nodes with `--disk-limit 2MiB`, and three Go senders. One's link falls to 30% of what it sent before. | 32 s of 50 |
| The same with 10% | All the rest of the run, three times of three |
| The same with 1 GiB | None in 35 s |

`verify` keeps only the first 256 MB of history, so the later cuts were searched only through the findings that it prints.

**A wrong guess** was that the shard had moved past a slow backlog, which gives that reason below the limit. A trace showed no such move.

**Cause.** A frame that is seconds late looks like a freeze, and waits for a later measurement. The shard sealed the sender first, so those frames counted as bad, as they must.
But the time after a bad event is `skew` until the next one, and here that was the whole silence. The operator was sent to a good clock, for what the link and the disk had done.

| Option | Outcome |
|---|---|
| **Call the silence after such frames a `gap`** | On the 10% link, 2.7 s of `skew` and 28 s of `gap`, where there were 31 s of `skew`. |
| Leave it to the rule, made meanwhile, that a pair's gap is called `skew` for at most 1 s | 3.6 s of `skew`. But an `all` rule still gave that reason for all the 10 s between a crash and a restart. |
| Call the frames themselves a `gap` too | Not built. A machine that wakes with stale clocks and then dies leaves the same frames, and its clock is the thing to look at. |
| Do that only for a seal at the disk limit | Not built. An export does not say why a run ended, so `check` would find other skew than the cluster did. |

The time is `uncertain` either way. See `TestTheSilenceAfterFramesThatWereHeldUpIsAGap`.

**Left.** The sighting at the disk limit may have had this cause, but nothing shows that. The one after cuts with no limit did not come again, and is unexplained.
A later run of `verify`, with six nodes, two shards and ten short cuts, had 18 `skew` verdicts. 18 of them were for changes that crossed, which their message says. That does not settle it.
