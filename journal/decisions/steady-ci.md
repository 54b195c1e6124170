# Making CI steady

CI failed about every second run, each time in other tests. A study ran the real-time tests three to a core, and stopped each process at random for up to 300 ms. The counts below are of such disturbed runs, and are not CI's rates.
We allowed no retries and no longer waits. [Earlier causes](tests-that-failed-by-chance.md) were mended one test at a time, so this time each kind was looked for.

## Bugs of the product

- [One missed survey made a running judge count as gone](../bugs/one-missed-survey.md): 7 of 11 runs.
- [A batch whose commit was slow was stored again](../bugs/slow-batch-stored-again.md): 6 of 8.
- [A chunk that expired during its second read gave a raw error](../bugs/expiry-under-second-read.md): seen once.

## Premises that were raced for

| Tests | Failed | Cause | Now |
|---|---|---|---|
| `TestTwoReplicasThatDiffer...` | 2 of 90 | It could spoil the bridge's checkpoint, and not the one after the handover. | It waits for that one. |
| Those that `audit` an execution | 10 of 77 | They took one read for whole, but a read waits only 3 s for the judge. | A read that took so long and lacks something is made again. Any other is audited at once. |
| `TestAShardOnTheNewJudgeGoesOnThroughASplit` | 59 of 79, raced | A violation waits 5 s for its proof, and a slow split paused the sending for longer. | Only the oracle checks the certainty of those that were open then. |
| `TestTheTimeGoesOnFromWhereItWas...` | 1 of 11 | The restart took as long as the clocks went back. | A second case sets them back by minutes. |
| `TestPollingProvesALasting...` | 3 of 5 | It restarted the cluster before any poll had to have failed. And a late poll rightly makes a gap, and then a new violation. | It counts failed polls, and allows a later date only after a gap. |
| The examples' clean handovers | 5 of 10 | Slow round trips leave epsilon unconfirmed, which rightly gives `skew`. | That passes only where the saved bounds were so wide. |
| `TestPythonBeginsAgainAfterASeal...` | 1 of 5 | The process closed before its state could clash. | It stays open. |

`upgrade-all-at-once` counted the handovers in the nodes' logs as soon as they were ready, and once found none. A node logs one at its next survey, up to 50 ms later. The fault now counts them once the new judges have decided something, as a rolling upgrade does. The outage that it excuses ends where it did.

## Four tests that waited 30 s of their 60

We first took this for a bug: a shard's horizon stayed before the last event of a process that had ended, so history expired only at `RelayPatience`.
But a listed process may restart at any time after its end, and its partners' violations may then need any relay. So that time is undecided, and the wait is meant. To let the horizon pass would trade proofs for 30 s of history.
The tests had ended or retired their processes to get them out of the way. Those now go on past the history.

| Test | Before | After |
|---|---|---|
| `TestAShardKeepsWhoeverMayHaveRelayed...`, which had passed by the cap alone, and now fails if it does | 34 s | 6 s |
| `TestASplitLeavesNoHole...` | 33 s | 2 s |
| `TestAlertsGoOnInEachShard...` | 52 s | 10 s |
| `TestNoNodesShardsKeepMoreThanItsDisk` | 45 s | 22 s |

## Ports and cores

- The order of addresses decides who founds a cluster and holds each shard. The node's rig and local clusters now sort their random ports. `-role-seed` shuffles the rig's.
- Tests keep the ports of etcd and of pods reserved until they end. The demo and the etcd example still release theirs a moment before use.
- On 32 cores, 32 clusters ran at once. Now 16 of the node's tests do, 10 of `test/e2e`, and 8 of `bench`. All packages that start nodes take turns.
- Under the race detector `TestUnboundedClocksNameNoWrongWinner` takes 400 s of CPU, on every core. It ran at full priority beside real clusters, and used up its package's 10 minutes. The lab's simulations now run with the other tests that only compute.

Pinning each raced test to four cores was not tried, since a test could then not borrow the idle ones.

## Starvation

**`TestShortVerify`, raced,** needs 1.35 cores for its load, network and checker, beside its nodes. With 0.4 it never ended, in 4 runs of 4: the load goes on, and one round of the checker held its lock for minutes over 33,000 verdicts.
Readers wait for that lock within their 90 s, which would explain CI's "no node shows the events of tower-1". It and `bench` now race once the large packages have ended.

**`TestOnlyTheProcessesOfARuleThatIsFarBehind...`** fails when the whole judge falls 1.5 s behind. Each step of its costly rule is bounded, at 21 ms of counted work. But that takes 60 to 120 ms, so its condition, which builds and matches a string, is charged a quarter of its cost.
A few such steps follow each other at the start, which is too long only on a sixth of a core. The charges were left alone, since they are part of the judge's version. The test runs beside no other.

## Afterwards

| Disturbed runs | Failed |
|---|---|
| 15 of the node's tests that had failed, four times each | 0 of 60 |
| The two that had failed in CI, with stops of up to 600 ms about every 40 ms | 0 of 12 |
| The four end-to-end tests, two to a core | 0 of 24 |
| Each of the node's 377 tests, once | 4 |

One of those four is the costly rule's. The other three ran out of time while they used their whole third of a core: `TestAClusterThatGrowsOnVolumes...`, `TestNestedSplitsHideNoViolation...` and `TestAClusterKilledOnAnEarlierRelease...`.

In one whole run on 32 busy cores, no test failed by chance. The tests took about 18 minutes and the race step 18, so the aim of 20 for all of CI was missed there. It was not timed on an idle machine.

## Not done

A read of verdicts that stops waiting for the judge does not say so, unless it asks for a range of time. A note among the lines would break readers that expect only verdicts, so it would need a header.
