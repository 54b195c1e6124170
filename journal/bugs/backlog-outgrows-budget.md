# A backlog that met a full disk budget was saved, but not judged

An independent test of the core found it. Three nodes with `--disk 32MiB` and two or three shards take 30,000 changes a second, and a third of the SDK senders are cut off for 25 s.
They return just before they would be sealed. Good clocks were then `uncertain` for `skew` or `gap`, and 11 to 288 of 25,000 violations were never reported. It depends on timing, and d0ada94 shows it too.

**Fixed:** three causes, each of which lost a backlog that there was room for.

- **A pause was taken for a slow clock.** A laggard that had saved one frame, and then nothing for 2 s, counted as sending too slowly, and the shard moved past its whole backlog. Copies pause like that in a full shard. Its pace is now judged only when it has just saved more.
  An overdrawn shard watches it for a step's time, up to 2 s, where it took 0.2 s.
- **Turns were too small.** One frame each 0.2 s is slower than an SDK sender makes them, so an overdrawn shard moved past those that it had itself held back. The laggards now share a quarter of what is left of the overdraft at each turn, and the overdraft is a quarter of the budget.
- **A backlog expired as it was saved.** Its first events join the chunk that was open before the pause, which is in the oldest step. The home dropped them as soon as it had judged them, before another shard had copied them. Such a chunk is now copied forward when it is next added to.

`TestABacklogThatFitsIsJudgedInAnOverdrawnShard` and `TestABacklogDoesNotExpireWithTheEventsBeforeItsPause` show them. On real processes, with cuts of 20 to 25 s, 3 of 3 runs had `skew` before, and none of 3 after, in which every violation was reported.

**The cost.** A full shard may grow by a quarter of its budget, not an eighth, and refuses the others for longer while it waits.

**Tried and undone:** always watching for 2 s. Under a budget that held 3 s of the load, backlogs then grew faster than it cleared, and two shards stayed full while the load lasted.

**Open for a backlog that does not fit.** To judge it, a shard must hold it together with all that its partners have saved since. Past the overdraft it goes on without the laggard, whose time is a `gap`.
Meanwhile it takes few copies, so a home whose whole budget turns over in those seconds expires events that are not copied yet, which leaves a `gap`.
With 18 HTTP senders, `--disk 4MiB` and a cut about twice as long as a shard's budget lasts, a third of the violations up to the return are still missed on two shards. At 32 MiB, one run with the 2 s watch missed 5 in such a `gap`.
With 8 SDK senders on two shards with `--disk 2MiB`, an outage of 8 s leaves them `uncertain` for 5 to 24 s. That [used to last](full-shards-wait-for-each-other.md) as long as the load.
`TestABacklogLargerThanTheBudgetIsJudged` shows it, as an expected failure.

**Fixed: the reason was `skew`,** though the clock was good. It is now `gap`, with a message, if the laggard was catching up or the shard was full. The time is swept as before, so no other verdict changes.
`TestABacklogThatIsPassedOverIsAGapAndNoSkew` shows it. On real processes, senders that were cut off and returned got no `skew`, on one to three shards.
A sender that falls further behind in a shard with room still gets `skew`, since a slow clock looks the same. Under an `all` rule, another member's step or early message within such a gap is part of the gap.

**Tried and undone,** for the backlog that does not fit. In the first two columns, 3 of 9 HTTP senders nearly stop for 16 s under `--disk 4MiB`, in one run each. The last has the 8 SDK senders above, before their fix.

| | Violations reported of 1,152, on one shard | On two | `uncertain` after the outage |
|---|---|---|---|
| Unchanged | 837 | 851 | 8 to 49 s, in 10 runs |
| History that is not yet copied expires at 15/16, not 13/16 | 837 | 870 | 20 to 33 s, in 4 |
| A laggard that gains is always waited for, and a spent overdraft copies undecided history forward | 837 | 891 | 22 s, in 1 |

Neither gains more than runs differ by. What is missed is the time that the shard moves past, and hardly ever history that expired before it was copied. The first also takes away the room between expiry and seals. The second kept 1.7 budgets, where 1.2 were kept.

**Closed by [the second limit](../decisions/two-disk-limits.md).** A laggard that gains is always admitted and waited for, until a real disk is about to fill. `TestABacklogLargerThanTheBudgetIsJudged` now passes, for each kind of rule.
