# Deleting the old judge

Since [the switch](one-shard-two-judges.md) only tests had run it, yet every edit of a shard had to keep both judges compiling, and its tests were the slowest in CI.
Commit 1f30fdab is the last that has it. The patches in `experiments/` that name `detect`, `track` or `slab` apply only to commits before that.

| Lines of Go, without tests | Before | After |
|---|---|---|
| `internal/judge` | 70,826 | 19,987 |
| The whole program | 198,522 | 148,397 |
| Tests | 100,579 | 71,629 |

**2,839 of the judge's lines were moved, and not cut.** `check` (2,025) reads files and drives the judge, as a shard does with its log, so it now lies beside `store`.
`coretest` (716) is a test aid, and tombstones (98) are the shard's. Counting `check`, as the aim first did, the judge has 22,012.
`trial` sounds like a test aid, but is tests 2 to 4 of a violation, and stays.

**It did not stay under 20,000.** The same day's fixes and speed work took it to about 21,700, though `antichain` (251) also moved, to `base`.
I read the engine, the columns and most of the kernel of pairs for duplication, and found tens of lines, not the 1,700 that would be needed. Moving `column` or `clock` out would meet the number and change nothing.

## What went with it

The shard's interface of 19 methods, and its 20 branches on which judge it had. The ferry's hearsay, deadlines and questions. The status fields `full_rules` and `briefly_clear`.

`deadcode` found only seven more functions, since it takes every exported method of a type that reflection can reach for live. A count of uses by `go/types`, which also listed fields that nothing sets, found about 25.

The handover from bc6d8532 needs none of it. `shard/released` and `shard/memos` read that release's formats. Its five items about clocks and relays are still decoded, and passed over, as they were.
An old node that calls `hearsay` on a new one now gets an error where it got an empty answer. It logs that at debug level, and asks again.

## Tests

| Test | Now |
|---|---|
| Two comparisons of a shard on either judge: its violations, and which frames it admits | They ask bc6d8532's own machine, built from its commit. |
| Each field is saved or declared harmless | In `test/`, on the core. It found no unsaved state: each of some 130 fields is scratch, a cache, or set again by Restore. That rests on reading, not on proof. |
| `late-under-load` | Shown on the core, with a costly rule. |
| Replicas agree through handovers | Its handovers had been switched off with the old judge. They run again, and pass. |
| 833 tests of `detect` and its parts | [414 stories](../measurements/two-judges-compared.md) were kept before. I read the names of the rest, and told 16 more by hand, in `scenario/testdata/states/basics.txt`. All gave right answers at once. |

Not kept: tests of the old machinery (chains of evidence about clocks, blankets, lanes, shelves), and those of its costs.

## What the deletion showed

- **The ferry's leases still asked the old judge** whether a walk had passed through a relay, and got zeros. So a busy relay was dropped and joined again each second. Their test had a stand-in for the shard, and passed.
- **Nothing reads `entry.Stall`.** The old judge let its waits run on in a stall, and the core's time stands still.
- **`rules.CheckSize` counts a group as at most two million pairs,** which was the old judge's limit. The core has none.
