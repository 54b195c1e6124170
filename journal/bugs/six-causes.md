# Mending thirty known bugs by their causes

## The problem

The third release listed 30 known issues: 3 lost acknowledged data, and 10 gave wrong answers. Each had been narrowed by special cases, and each narrowing had left a remainder. They had six causes.

| Cause | Mechanism now | Entry |
|---|---|---|
| The cluster's time could go back | It never falls | [cluster-time](../decisions/cluster-time.md) |
| Doubt was ended by weaker evidence | Skew stays with the predicate, and an early message is accounted for exactly | [gradual slowing](gradual-slowing-ends-doubt.md), [half explained](message-half-explained.md) |
| Forks were guessed | A lineage | [lineage](../decisions/lineage.md) |
| `--disk` was two limits | `--disk-limit` | [backlog](backlog-outgrows-budget.md) |
| Requests were taken that could not be honoured | Four refusals | [resends](expired-resend-unread.md), [changes](cut-off-shard-changes-late.md) |
| Lost time had guessed names | One gap | [lost-time](../decisions/lost-time.md) |

## What it cost the main job

`tidewell` for 15 s, in turn with ddd3f41 on a quiet machine, p99 in ms. Nothing was missed, wrong or uncertain. The fixes were not timed one by one.

| After | Loopback: ddd3f41 | Fixed | `--network`: ddd3f41 | Fixed |
|---|---|---|---|---|
| Pushed digests, slow clocks, the first refusals | 99, 35, 37 | 39, 36, 38 | 187, 172, 182 | 166, 168, 175 |
| All six causes | 86, 66, 38 | 42, 44, 36 | 196, 173, 178 | 179, 176, 174 |

Those `--network` runs had no ramp, and the benchmark rejected nine of the twelve, since its packets left over 2 ms late. With `--ramp --warmup 8s` all count, and p99 is about 60 ms lower for both builds. [The earlier figures](../measurements/second-release-figures.md#against-the-last-release) have those.

## Wrong guesses

- **That the judge would shrink.** Setbacks and the old checkpoints' readers went, but slow clocks, slews and holds came, and it is a little larger.
- **That a time which never falls needs nothing of the judge.** A slew of 1/12 is a drift of 83,000 ppm against every clock. It gave false proofs in three ways, and [one was found late](slew-passes-clock.md). A slew within `max_drift` did no harm in the oracle, but takes 83 days to undo an hour.
- **That a fix is done when its test passes.** Independent tests found a fault in nearly every group of fixes, several of them regressions. Most lay where the fix met several shards, an upgrade, or a real disk.
