# Tests that failed by chance

A run of CI failed in two tests that had just passed on the same commit. Each cause below was found on a busy machine, on four cores.

## A drained node was asked for events

`TestADrainPicksTheReceiversThatHaveRoom` drained the first holder of a shard, and read events from the node that it had made first. Ports decide the order of holders, so one time in nine those were the same node.
I suspected that `skewmon cluster drain` hangs when it asks the very node that leaves. It does not: that node passes questions about the roster on, and refuses only events and verdicts, with the reason.
The test now always asks that node for its own drain, and reads from a member.

## Dates while senders are slow

`TestDelayIsNotSkew` found time that no verdict covered, though the condition had ended. In all four cases the next span began 25.0 to 25.1 ms after the true end, and senders' frames took 50 ms one way.
That is the [error of an estimate on a lopsided path](likely.md#lopsided-paths). It set in over a second after the path had changed, and the test's fault lasts 2 s.
The contract says that a span's ends "are dated to within the clocks' uncertainty", and the checker allowed 10 ms. An earlier mend had changed one check for this, and left the others.

This schedule broke the checker in 12 runs of 12, half of them with `freeze` for `kill`:

```json
{"schedule": [{"rest": "200ms", "faults": [
  {"kind": "slow-senders", "by": "50ms", "hold": "5s"}, {"kind": "kill", "leader": true, "hold": "1s"}]}]}
```

| What it called broken | What had happened | The check now |
|---|---|---|
| P4, nothing was said | A stretch's end was dated late. | Allows a tower's wait for its acknowledgement, unless both verdicts are `measured` and no wait was over 40 ms |
| P4, a stretch is reported twice | There were two, and the second was dated late. | The same |
| P3, never reported | Its verdict came 37 ms after the checker had looked for it. I first took this for a violation that skew had hidden. | Looks 250 ms later, and demands as much |
| P5, a `measured` verdict is dated 25 ms late | Bounds of 50 ms prove a short state that lies well within a long one. | Allows the wait, if that was over 40 ms |
| The same, as the fault ends | Dates never fall, so those that follow a late one are late too. | The same, for 250 ms after such a wait |

The waits of HTTP senders no longer loosen the ends of a stretch, since their dates do not follow their delays. With six such episodes in a row, 12 runs then broke no promise.

| Option | Why not |
|---|---|
| Allow 250 ms near the fault, as near an outage | No stretch of this load is much longer, so the test would check none. A starved machine also slows frames, with no fault. |
| Always allow the wait | A wait includes a flush and a commit, so every run would be three times as loose. |

## Others

| Test | Cause | Change |
|---|---|---|
| Any `freeze` of `verify`, once in 12 such runs | The node still answered 20 ms after SIGSTOP. Linux gives the signal to one thread, which probably was in `fdatasync`. | `Freeze` returns once the process has stopped. Tests of the page and of Python had not waited at all. |
| `verify`'s clusters, four at once on four cores | In 10 of about 55 runs verdicts came far too late, some by over 30 s. A starved cluster's bounds widen, and its counts then search more. | Two cores for each. On 32 cores all had run at once. With two, over a dozen still failed together beside other work, at a load of 100, and passed a minute later. So each now has four. |
| `TestVeryOldSnapshotsThatRanApartLoseNothingIfTheyStartInTurn` | Its log shows that the third node had not yet taken the newer roster, and so rightly joined its fellows. The test has since been made to wait for that. | None. It passed 100 runs, ten at once. |
| `TestAnUpgradeSurvivesKills`, once | Its folders are unpacked, and so are copies. By the log, a kill came when one replica of three had been ready. That one then counts as original, and the others as [put back](../bugs/two-old-backups.md). | The folders stand for the nodes' own, so the test deletes their records of birth. |
| `TestProcessesThatATopologyOnlyListsSlowNoEntry` | It compared two timings, and the first 200 entries do cost 70 times more, while members are seated. | It is a benchmark. No count of work would show a loop that someone adds without counting it. |

`TestNoNodesShardsKeepMoreThanItsDisk` was [a wrong test](../bugs/age-across-shards.md): log time stops without a leader, so the older shard could seem the newer.

**The upgrade's case can befall a user:** all nodes are restored from archives, and all lose power just as the first is ready. The shard then waits and names `trust-disk`, and nothing is lost.
To end that, a replica that joins a group of copies would have to note so on disk before it votes. That was [built later](../bugs/cut-restore-waits.md).

## Three simulations that depended on their schedule

Staggered checkpoints shifted every seeded schedule, and three tests of `testbed/sim` failed at 8ffbb604. a0e0b3df hid that, by moving the stagger to a default that the simulation overrides. It is undone, so the simulation staggers as real nodes do.
Each failure was traced at 8ffbb604. One was the replica's fault, and two were the scripts'. None lost an entry.

### The replica: news of a dead leader came in another order

`TestAReluctantMemberDoesNotWaitForOneThatCannotWin` failed in 16 of 360 seeds, so five seeds had passed by luck. The test is unchanged. There were two causes, and real nodes can meet both.

| Order | What followed | Fix |
|---|---|---|
| The member with the shorter log asked for a vote 0.4 ms before the reluctant one saw its own link break (seed 3). | The request ended a head start that had not begun. It then began, and lasted until the next request, 20 to 50 ms later. | Such a candidate is remembered for 60 ms. |
| The leader's last message arrived after the link to it broke (seed 165). Those are two connections. | The member followed the dead leader again, and ignored requests until its patience ran out, after 60 to 120 ms. That needs no reluctance. | For 60 ms after the break, another member's request for a pre-vote renews the suspicion. |

With the first fix 3 of 600 seeds failed, and with both none of 1,000. Each order has a test that forces it, and that failed in 20 of 20 seeds before its fix.
To suspect the leader again a tick after every break would be simpler, but would also disturb a live leader whose one link broke. It was not built.
If the last messages come late to both followers, they still wait as for a frozen leader.

### The script: a stall is not a silence

In `TestLeadersThatOftenStallCostAtMostOneElection/worse_and_worse`, seed 4, followers saw the stall of 30 ms as a silence of 30, and so kept their patience at 60. The stall of 40 ms began almost 20 ms after a heartbeat, and made a silence of 60.
The silence had doubled, so they suspected the leader, [as designed](patience-with-a-leader.md). It woke in the middle of the ballot, one follower went back to it, and a second ballot was needed after 90 ms. Those were the "2 elections".

Each stall now begins as the leader speaks, and is 18 ms longer. So the silences grow from 48 to 103 ms, each near the longest that the old stall could make, and no election is allowed, as before.
It no longer meets the shortest silence followed by the longest, which the design does not promise to bear. A patience of once the longest silence, in place of twice, fails all five seeds.
We did not add a heartbeat's 20 ms to the patience, since every frozen leader could then cost that much more.

### The script: expiry saves the commit index

`TestACrashedAbsenteeSetsAsideWhatAnOverrideGaveUp` needs a leader that dies before it has saved that its last entry is committed. It waited 20 ms after a checkpoint. But old segments are dropped up to 100 ms later, and that saves the commit index too.
In seed 4 it fell between the entry and the kill. The member then knew that it held acknowledged data, kept its copy and asked the operator, [as documented](../../internal/store/README.md#a-copy-that-has-saved-events-apart).

The script now lets the expiry pass first, and demands the same. With nothing set aside, it fails in all ten runs. The schedule of seed 4 has its own test, `TestACrashedAbsenteeThatSavedItsCommitIndexKeepsItsCopy`.

All of these tests pass 60 seeds with the stagger, and 60 without.

## The race step

It took 1,186 s on 32 cores. Over 1,100 s of package time went to tests that only compute, four packages at a time, with many tests sharing one detector.
Those now have a process for each test, at the lowest priority, beside the packages that mostly wait. The node's tests still have the machine to themselves. No test left the step.
