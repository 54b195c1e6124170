# A large count on a lone node

**It is a third as dear while frames are on time, but the load is still not held.** bc6d8532 holds it.

The load is `skewmon bench --profile scale --towers 900 --rate 400 --channels 512 --rule at-least --nodes 1`. Its p99 [was 0.4 to 0.7 s](sharding-a-count.md), against 39 ms, and `court.risers` took 48% of the CPU.
A lone node's bounds are [25 to 100 ms wide](../bugs/lone-node-pause.md), where bc6d8532's were under 0.2 ms. They grow with the node's own delay.

## Three causes

| Cause | Change |
|---|---|
| Clocks that are 4 ms apart are in doubt if both have narrow bounds. So the hull said that doubt was possible, and the search reached as far as its *widest* bounds: 50 to 180 ms, though hardly a pair was in doubt. | Where that is the only sign, and no clock's bounds are wider than its span, the reach is epsilon more than test 2's: 14 ms. This serves every form of rule. |
| Before each witness, `Lapse` listed and sorted the next rise of all 900 members. | A large group first tries the next eight. Only a refutation needs all: 719 of 3,491 calls. It sorts pointers. |
| Late frames put clocks in real doubt. Each state of the last 500 ms was then a near miss against each riser, with a walk for each. One step took 4 s. | A large group's `Lapse` leaves a near miss in doubt. Its search first drops whatever clocks alone keep from the anchor. |

## What each gains

[Replays](../../experiments/replay) of two logs, in CPU seconds. The *calm* one has 4.0M events, saved by a build that skipped the count's search. Its four builds shared one core, three times. The *late* one has 3.0M, from a run that fell behind, and was replayed once for this table.

| Build | Calm | Late |
|---|---|---|
| Before | 13.2, 13.2, 13.0 | 31.8, and it decided 1.1 s less |
| The reach alone | 9.4, 9.7, 9.6 | |
| The other two alone | 9.7, 10.1, 10.3 | |
| All three | 4.3, 4.9, 4.6 | 16.7, for about 7 s of the towers' time. Another replay took 21.4. |

All builds give the calm log 3,530 violations, with as many of each certainty. The search may cite other states. The shorter reach leaves 28 fewer of 2,761 `uncertain` spans, since it asks about fewer holes between witnesses.

## Live, it gained nothing that we could measure

The node and the load shared three cores of a host whose load average was 35 to 70. These are three turns of 6 s.

| Build | p99 | The load's own lateness at p99, ms |
|---|---|---|
| bc6d8532 | 73, 53, 47 ms | 9, 8, 6 |
| Before | Over 10 s in each | 15, 12, 9 |
| After | Over 10 s in each | 160, 15, 112 |
| After, on 4 shards | Over 10 s in each | 71, 47, 73 |

No verdict was wrong. The load itself ran later beside the new build, and we did not find out why. No quiet machine was measured, and nor were 9 shards.

In the one log that we examined, the node fell behind within its first two seconds. From then on it feeds itself: frames are late, so clocks are in doubt and the reach is 500 ms, so a second of events takes over two to judge, so bounds grow to a second or more.
A third of that time is `Blame`, which compares every two members. Nearly as much is `Lapse`, and a tenth each goes to reading every state within the reach for each candidate, and to viewing the group again after a yield.

## What failed

| Attempt | Outcome |
|---|---|
| Try the first risers for each state, and all of them as soon as one state is refuted | 12.4 s became 11.1. One state that a message refutes still listed the group, in half of the calls that did not need it. |
| Only the first two changes | A live run stalled in the walks of `Lapse`, which is how the third cause was found. |
| Let a near miss settle a set's test, with no walk | 16.8 s against 16.7 on the late log, with 104 more `uncertain` spans. Removed. |
| Let `Blame` skip two members that are doubted for the whole window and cannot be skewed | The same verdicts, and still 34% of the time. Presumably few are doubted for a whole window. Removed. |

**Our wrong guess** was that `risers` was the fault. It was the symptom of a needless reach, and mending both left the loop above.

What is left to try is to search a large group only as far as test 2 allows, and to call the rest `uncertain` wherever the sieve's total over the long reach suffices. One late frame would then cost the group its `clear` for as long as the bounds are wide. `Blame` would have to become linear too.
