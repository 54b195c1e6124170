# Splitting the judge into parts

## The problem

`detect` had 17,000 lines in one package, and nearly all its files formed one cycle of references. Any of them could change any state:
six files wrote a rule's account of work, and the registry held pointers to the join's members. Moving files could not cut that cycle.

## What was done

A listing of what each type's methods refer to showed the leaves. Each was first cut loose in place, and then moved by a type-aware rename.
Ten packages took about 2,250 lines.

| Package | What had to be cut |
|---|---|
| `slab` | It read the pair, its rule and its worker. It now takes a `Filter` of four fields, and returns its work. |
| `registry` | It walked the join's members to find their front, and linked open intervals through them. It is now given their labels, and a `Node`. |
| `groupskew`, `skyline` | The skylines of clocks were fields of the search for witnesses. |
| `budget` | Its fields are private. The detector keeps the choice of who is paid and who runs. |
| `storm`, `viaqueue` | They were methods of the timeline and of the predicate. |
| `envelope` | Its tree is generic in whose clocks it holds. |
| `sieve`, `tombstone` | Nearly nothing |

All are concrete types, since a call through an interface is not inlined. No aliases were left behind: they would make the commits smaller, and give each thing two names.

## How it was checked

The rig of `detect`'s short tests was made to hash every verdict and every checkpoint, before and after. Of about 5,300 detectors, only those of three tests differed.
Those also differ between two runs of the old build, because they feed their input in the order of a map.

`BenchmarkTowers/tidewell` first seemed 35 to 70% slower, in three runs of three, with the two builds side by side on a busy machine.
With both pinned to one core, so that they met the same noise, it gave 1,101, 1,230 and 1,153 ns an interval before, and 1,144, 1,306 and 984 after.
`small`, which is steadier, gave 765, 804 and 886 before, and 764, 813 and 904 after.
Both those builds had `slab`. Across that move `pair.skip` took 5.8 and 5.9 s of CPU, and all of `StepOn` 11.3 and 10.9 s.

## What is left, in the best order

1. **The four tests** (`judge`, `cite*`, `crowd`, `likely`). They need only a walker, a count of work, epsilon and `refute`. This was tried, and was in the builds compared above.
   It touches 49 files, so it needs a moment at which nothing else in `detect` is changing.
2. **Names,** which need the same. Hand has since become worker, and arrear owed time.
   Then guest, tenure, stint, comb and hearsay.
3. **The timeline.** It needs from the worker only a buffer of verdicts and the present time. `held`, `contest` and `condition` must move with it, and it should be given its intervals ready made.
4. **Clocks and belief, in `track`.** Moved as they are, they would export about 150 names, because `writer` sets the fields of `Clock`, `belief`, `arrivals` and `path` directly.
   First make the methods of `writer` in `evidence.go` those of one type that takes evidence and returns a `Clock`. `path` alone needs only two helper functions.
5. **The search for early chains** (`hearing`, `review`, `comb`), which reads eight fields of the worker.
6. **Types in place of methods of `Detector`,** which still has over 300: rule versions and members, judging again, retention, the scheduler.

`Registry.News` and `ToCome` belong to the merge of backlogs, and `sieve.Lapse` exports its fields only to be saved. `News` and `Lapse` stayed so that checkpoints kept their bytes.
