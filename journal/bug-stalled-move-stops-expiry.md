# A stalled move fills the disks that it leaves

A tester found it on real processes, at 39ddcd5e. It is open, and no fix has been tried.

**To reproduce.**

1. Start three nodes with `--disk 85MiB`, each on its own 100 MiB tmpfs. Use 16 processes in 8 pairs, `epsilon: 1ms`, and a `neighbours` rule `a.c == b.c` that never holds.
2. Post events with 15 kB of random hex, 90 MB in all, so that history is at its budget. Go on at 10 events a second for each process.
3. Start three more such nodes, and `cluster add` them. When one logs `replicas_here=1`, send SIGSTOP to the first.

| Case | Result |
|---|---|
| As above | After 25 to 45 s, the shard that is not moving gives 429 `disk_full` until the thaw. One old volume is full. 2 runs of 2. |
| No `--disk`, and all three frozen | Both shards refuse everything. 2 of 2. |
| None frozen | It passes. |
| As above, on 29ccf4dc | Nothing is refused, and the volumes level at 89%. So this is a regression. 1ab37122 has it already. |

**Likely causes.** They come from `status`, the folders' sizes and the code.

1. Two old replicas are voted out, but `awaitRelease` deletes them only once the whole move is settled. They apply no more expiries, and their hard links pin the history from before the split. So the other shard's expiry frees nothing, and `held.measure` takes those bytes for other programs' files.
2. `sizesOf` takes a moving shard's budget from its future holders. One that has never reported is `quota.Unknown`, which fits anything. So the budget is that of `--disk`, however small the volumes in use.

**Test.** `TestAShardWhoseNewcomersAreFrozenExpiresBeforeItsVolumesFill` shows the second cause, as an expected failure. The first has no test: it needs small volumes with hard links, which the node tests' disks lack.

**To try.**

- Release a replica once its removal from the group is committed. Keep the `findLeft` check, since after a restore that copy may hold what the others need.
- Until most newcomers have reported, bound the budget by the present volumes' sizes. A move to larger volumes must not expire more than staying would have.
