# `check` on the new judge

`check`, backtests, `rules test` and the simulated lab moved to [the new judge](new-judge.md) before any shard did. [The two judges' answers](../measurements/two-judges-compared.md) are compared apart.

## Save everything, then judge

The old `check` judged large groups as it read, and everything else at the end. To keep that fast it sorted files of joined logs on disk, passed every event in causal order to screen offsets, and joined the frames that the ends of blocks had cut.

| Option | Verdict |
|---|---|
| Store the frames, then feed them in order of time and judge as they come | Not built. It decodes once, and could expire pages. But it needs each process's corrected time before the judge has given it one, and a way to tell every kernel that a member may still appear. |
| **Add every frame, then `Finish`** | Chosen. Nothing waits, so the judge needs no mode for traces, and the order of lines cannot matter. |

The sorter, the screen and the joiner all went. The clock model takes one event at a time, so cuts between frames change nothing.

The price is that pages are decoded twice, as before, and that the head of each page stays in memory.
It also showed a fault that a shard's backlog would have met: every seat that would ever exist was there from the first step, and each step walked them all. With 200 members at a time and 22,000 in all, a `pairs` rule took 11.6 s against the old 3.1 s. The kernels now walk only the seats of a window.

## Time and memory

Seconds of CPU and peak MB, on four cores of a busy 32-vCPU EPYC, against bc6d8532, alternately. Traces have a million events, or half that with churn. Rows with a star are medians of three runs, and the others single ones, so trust them to about 20%.

| Rule | Old | New |
|---|---|---|
| Neighbours, 600 towers with stamps | 4.1 s, 475 | 3.7 s, 417 |
| The same, one process after another * | 2.7 s, 304 | 2.4 s, 320 |
| With no bounds | 2.0 s, 418 | 2.1 s, 309 |
| With `for` | 5.7 s, 423 | 5.2 s, 365 |
| 6,000 idle towers * | 5.2 s, 480 | 3.6 s, 432 |
| Pairs of 5 | 2.6 s, 252 | 2.3 s, 226 |
| Pairs of 600 * | 3.1 s, 388 | 2.1 s, 328 |
| Pairs with churn * | 2.9 s, 322 | 3.0 s, 356 |
| Pairs of 20,000, with 200,000 events | Over 28 s | 2.9 s, 477 |
| `all` of 5 | 1.7 s, 302 | 0.9 s, 187 |
| `all` of 600 that nearly holds * | 6.7 s, 417 | 6.0 s, 316 |
| `all`, or a count, with churn | Over 22 s | 2.5 s and 2.8 s, 411 and 433 |
| A count of 600 | 1.5 s, 407 | 1.4 s, 309 |
| A count with `for` | 1.5 s, 318 | 1.6 s, 261 |
| A sum | 2.0 s, 331 | 1.4 s, 214 |
| 400 members that join within epsilon, with 2,000 events * | 1.1 s, 76 | 0.4 s, 99 |
| 18 rules of all kinds, on an export of 454,000 events with bad clocks and long lists | 14 s, 505 | 22 s, 454 |

Traces of 3,000 events take 0.05 to 0.1 s in both, which is mostly the program's start, and 46 MB against 57.

| Change | Gain alone |
|---|---|
| Blocks of 8 MiB, not 16 | 70 to 180 MB less. With 4 MiB, idle towers took 60% longer, as frames got shorter. |
| No pages kept for each process before the first step, and no copies of a step's citations | 538 to 316 MB for the `all` of 600, and 385 to 328 for its pairs |
| A second seal grows the first one's page | 417 to 356 MB with churn |
| A stretch's states are compared once for all its tips | 71 to 29 s on the export |
| More pages in memory for several rules | 29 to 24 s on it with 768, and 22 s with 2,048. It now has 1,024. |
| Collecting at 50% growth | Up to a quarter less memory, for about 10% more time. Not kept. |

The export is the miss. It has 544,000 violations, and a fifth of its time is printing them.

## What a file knows and the judge does not

A run's clock is final when it is saved, and rests on that process's own events. On a file that gave two false proofs by epsilon which the old `check` did not.

- **A leap that is undone.** One clock jumps 3 s ahead, which looks like idleness, and later falls back with no `step`. Its states in between were proven to overlap a partner's.
- **A fast sender.** Its message reaches a third process 300 ms early. That one is doubted, but the sender's own events are a good clock's.

Both break the epsilon that a history declares, so the model allows them. But the evidence is in the file, and all of it is read before the first verdict. So `breaches.go` makes those violations `possible`. It changes no span.
It costs the proofs of a good sender that wrote to a slow clock, and a proof by messages within readings that a fall takes back. A cluster that is sent the same file cannot do this.

A wrong first version withheld the proofs of live senders too. Theirs rest on messages, which hold on any clocks.

## Exports and backtests

A backtest used to begin each process with the old judge's own memo. It now takes what an export has, so the two cannot differ, and `check` reads no format of a judge.
That showed what exports lacked:

- **An `offset` stands until the next,** and an export that began after it had none. `check` called time `clear` that the cluster had found skewed. `doubt` now has it.
- **Drags whose chains were never followed** made a backtest read up to 16 million earlier events. `doubt.dragged` now says so in one number.
- **A state whose event has expired** comes with a backtest's plan. It is repeated on the first kept event, and cited by its own number. A later start makes no proof easier.

`doubt.live` says that a cluster did not take a process's later files for a history, so `check` does not either.
A `left` is ignored if the process's next run begins before it. The cluster judged that time late, and the new judge would have moved those events to the end of the gap.

## The lab

Simulated towers gave an `offset`. After a clock step, those that had heard from the fast one were never `clear` again, and 9 of 100 storms with the default clocks had no upper limit. Gaps were also wider, and left the monitor uncertain for 5.6% of a test of crashes.
They stand in for the SDK, so they now give measured bounds of the same width, and both tests pass unchanged. With `bounds: 0s` the limit is still lost.

## Tests whose answers changed

| Test | Now | The contract |
|---|---|---|
| The case `hour-long-step` | `possible`, and `uncertain` afterwards | Only measured bounds can clear a dragged bystander. |
| `TestTheRangeHoldsTheTruth`, with no bounds | The range may have no upper limit. | The same |
| `TestAProofByAFalseOffsetSaysThatItIsReported` | `proven`, with the basis `reported` | No chain of messages is searched for skew. |
| `TestABacktestKeepsTheDoubtOfAWitnessThatLeavesInItsRange` | `possible`, where it was `skew` | With one sign, violations are still reported. |
| `TestACuedSendersFreezeGivesNoWrongVerdictLiveOrInAnExport` | The export may have more violations. It is audited against true time. | No violation waits for a later measurement. |
| `TestEveryReaderLearnsOfTheMembersThatLeftInDoubt` | `check` is `clear`. | Time that a late frame leaves in doubt is `clear` only by its bounds. |
| `TestOnlyContestedTimeIsDoubted`, `TestStreamsMayStartAtAnySeq` | Gaps are 5 ms wider. | A gap is widened to cover the clocks' uncertainty. |
| `TestAGroupGoesOnWithoutAMemberThatLeft` | No gap while the other member is false. A second story has the gap. | Time is `clear` if there is no witness with each doubtful member counted as true. |
| `TestACountWhoseStreamsShareNoTimeIsAGap` | A sum's gap also has the time before two members began. | A doubtful member's term is unbounded. |
| `TestCheckCitesTheWitnessThatTheClusterProved` | One of the cluster's two witnesses of that moment | A wider rule reports enough witnesses. |
| `explain`'s tests of `hour-long-step`, and of mixed bounds with no arrivals | They explain the verdicts of `check`. A cluster's are [a known issue](../bugs/explain-replays-another-judge.md). | The first row; and epsilon proves in a history. |
| `TestAFoldedVerdictListsWhatItCovers` | Violations of one moment come in any order. | Only `from` is ordered. |

`TestASlowClockProvesNothingAndIsNamed` kept its answer, and now posts its events. Its helper had marked them as a file, which the old judge overruled by a guess.

**A test that turned on the time of day.** `TestAnExportByTimeProvesNothingThatEarlierEvidenceForbids` demanded `skew` with no violation, and failed when its export began late in one of the follower's periods of 5 s.
An old export's lead lasts only for that period. One sign is then left, and "With one sign, violations are still reported". The test now plays both phases, and allows a proof in neither.
