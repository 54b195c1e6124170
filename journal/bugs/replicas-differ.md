# Replicas gave different verdicts from one log

**Found by** a tester, at 29ccf4dc: five causes, on three real nodes. Three more came from listing every field that no checkpoint holds.

**How it showed.** `this replica's verdicts differ`, within seconds under bursts and with no fault. With three results the shard [stopped](tie-of-three.md).

**Why.** A rule's credit decides where turns end, and so the order and cuts of verdicts. Whatever changes a charge is therefore replicated state.

| Cause | Fix | Test |
|---|---|---|
| `Slab.dense`, left by the worker's last pair, chose between two joins that are charged differently | Deleted | `TestAJoinIsChargedTheSameWhateverItsWorkerJoinedBefore` |
| So did hits on events that earlier pairs had left in the index | A join that gives up tries again on an empty index, and older events are never sifted | The same |
| A version without `for` inherits `surelyHeld`, which was saved only under `for` | Always saved | `TestARestartJustAfterForIsRemovedChangesNoVerdict` |
| Lost time took epsilon from `Config.Rules`, which only `Restore` renewed | A change of rules renews it | The twins, below |
| Accused clocks were listed in the order of accusation, but restored in that of tracks | Kept in the order of names | `TestFastClocksAreDoubtedInTheSameOrderAfterARestart` |
| A least cut did not save its furthest member, so a restart dropped the cut | Saved | `TestACutOutlastsARestart` |
| `givenUp` and `join.departed` were rebuilt only roughly | Saved | No log was found that tells the difference |

**Against the kind.**

- `TestOneLogGivesEveryJudgeTheSameVerdictsAndCheckpoints` gives a seeded log to three judges, and compares them after every entry. One takes each wave's turns backwards, which stands for
  any other scheduling and needs no race. One has three cores, answers readers, and restarts. `-twins N` plays more seeds.
- `TestEachFieldOfTheJudgeIsSavedOrDeclaredHarmless` reads the source. A field that the detector can reach, and that no function with a `*serial.Codec` mentions,
  must be listed in `testdata/unsaved` with its reason. It cannot see a field that is saved only sometimes, or a wrong reason. The twins are for those.

**Cost.** Checkpoint version 22, with two more bytes a predicate. A long slab of often equal states tries the whole join, at most twice, before it falls back on tiles.

**What failed.**

- The first twins found neither fault of the join, even on a log made for it. Credit above the cap is dropped at the end of each step, and the difference with it.
  The twins now spend their savings before each step, and the same log differed at once.
- 200 random logs never met the cut or the accused clocks. The cut was found only by writing down why each of some 600 unsaved fields is harmless.
- Emptying the index at each join also cures the hub. It was not chosen, since a hub's events would be filed again for each neighbour.

**One more cause** showed once the twins' logs were given to whole machines, through splits, copied checkpoints and handovers (`TestOneLogGivesEveryReplicaTheSameThroughSplitsCopiesAndHandovers`). In 1 seed of 300, two checkpoints differed by one flag.
A pair that lost its lanes kept its mark of a storm, which no checkpoint then had, and found it again when it was next tied. No verdict was seen to differ. `TestAPairThatIsTiedAgainHasNoStormFromBefore` shows it.
Another seed failed only beside others, and so at first passed for mended. A tracker of stretches came from a pool with the proofs that its last predicate had carried. A start now drops them (`TestATrackerThatStartsAgainCarriesNoProof`). To do so at every reset lost the proofs that must outlast a change of members.
The twins' first 12 failures in 40 were their own: they let a pair's owner depend on the order of the two names, which no placement does.

`TestEachFieldOfTheShardsMachineIsSavedOrDeclaredHarmless` lists the machine's fields too. It takes a field for saved if `Checkpoint`, or anything that it calls, uses it.
