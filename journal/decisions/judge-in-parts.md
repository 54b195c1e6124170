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

## Clocks leave `track`

`track` had grown to 14,300 lines. Its `writer` both labelled events and weighed clocks, and could set any field of the belief.
It now has 10,600. `skew` (a `Clock`, its summaries, and the `Estimator` that makes it) has 4,100, and `bounds` (the arithmetic of ranges) 80.

| Option | Outcome |
|---|---|
| Move the types as they were | Not built: it would export about 150 names. |
| A package for each small leaf (`path`, `ahead`, `drift`, `unshown`) | Not built: each has about 100 lines, and the belief would still set their fields. |
| The belief in one package, and `Clock` in another | Not built: the first sets nearly every field of the second. |
| Both in one, with `writer`'s methods that weigh evidence | Chosen. No field of the belief is exported. |

Those methods needed little of an event: its reading, whether it ends its frame, and the flag for a step. That is `Reading`. They also read five fields of the labeller, which are `Progress`.
One asks the track whether a reading undoes a leap. That may amend earlier events, so it is passed as a function and asked only where it was before.
The memo mixes the two types' fields, so `Estimator.Flags` and `Visit` are uglier than a new format would need.

| Judge's instructions in `BenchmarkTowers`, millions (cachegrind, one core, one run) | Before | After |
|---|---|---|
| `tidewell` | 3,246 | 3,252 |
| `network` | 5,786 | 5,772 |
| `unbounded` | 9,238 | 9,158 |

A build overlay logged a hash of each verdict given to `Emit`, each memo and each checkpoint, in the short tests of `detect` and `oracle`: 4.2 million in all. Only 94 checkpoints differed, all in one test.
It also differed between two runs of the old build on one core, which looked like a judge that is not deterministic. That guess was wrong: the test hands `Undelivered`, which is in a map's order,
straight to another detector, where a cluster passes it through the log. With that list sorted, both builds gave the same bytes.

## Unused and repeated code

Outside `internal/upgrade`, `deadcode -test` found no dead function in the product. Counting each name's reads, with types, found two exported methods, a field and a constant.
Without `-test` it showed that `missingPairs` and `overruns` were built into the product and run only by tests.
A search for runs of equal lines gave mostly imports and checks of errors. Comparing whole functions, with their local names replaced, found five copies of an edge's key.

## What is left, in the best order

1. **The four tests** (`judge`, `cite*`, `crowd`, `likely`). They need only a walker, a count of work, epsilon and `refute`. This was tried, and was in the builds compared above.
   It touches 49 files, so it needs a moment at which nothing else in `detect` is changing.
2. **Names,** which need the same. Hand has since become worker, and arrear owed time.
   Then guest, tenure, stint, comb and hearsay.
3. **The timeline.** It needs from the worker only a buffer of verdicts and the present time. `held`, `contest` and `condition` must move with it, and it should be given its intervals ready made.
4. **Messages, in `track`.** Walks, chains, disputes and deadlines all read `Chunk`'s table and `Track`'s runs directly.
   In `skew`, `arrivals` could stand alone once the `Estimator` stops setting its fields.
5. **The search for early chains** (`hearing`, `review`, `comb`), which reads eight fields of the worker.
6. **Types in place of methods of `Detector`,** which still has over 300: rule versions and members, judging again, retention, the scheduler.

`Registry.News` and `ToCome` belong to the merge of backlogs, and `sieve.Lapse` exports its fields only to be saved. `News` and `Lapse` stayed so that checkpoints kept their bytes.
