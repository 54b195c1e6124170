# A seventh check

A check of d22fbe6 to 7cd04e9 by someone who wrote none of their code, in half an hour on a shared machine. The right answers are model-labelled, from what the senders truly did.

## What was checked

A new script drove Go SDK, Python and plain HTTP senders against three-node clusters on loopback, and noted the true time around each call. On 7cd04e9, 343 of its 348 cases passed.
The other five are one fault, [below](#what-failed).

| Promise | It counted as broken if |
|---|---|
| P1, P8 | A node lacked a state that had been acknowledged, or a wiped or old disk was ready beside a lagging one |
| P2 | A `proven` violation did not happen, or messages ordered a cited pair |
| P3, P5 and lasting doubt | A true overlap lay in `clear` time, or was neither cited nor `uncertain`, or was still `uncertain` 3 to 4.5 s after its clock was set right |
| P4 and cursors | `from` went back, nodes differed, or a cursor resumed with a gap or a repeat |
| A costly rule delays only itself | A cheap rule was 3 s late, or `status` did not name the costly one |
| A client stays with its cluster | Another cluster saved an event or took a cursor |
| `check` passes only what it judged | It exited with 0 on a trace that it could not judge |

P6, P3's 10 s under load, and most node faults were left to `verify`. P7, alerts, security and expiry were not checked.

| Kind | Variants |
|---|---|
| Clocks | Steps, stairs, slews, freezes and false offsets, while the sender, one node or all nodes stall. Seeded mixtures with kills, under edges, a group of 24 and `all` rules. A close just after a pause. |
| Chains | 300 or 400 hops through all three kinds of sender, to a clock that is 0.9 s slow. Then a restart, a split, a new rule, a lower epsilon or a new incarnation. Files with up to 20,000 hops. |
| Members | 44 names that join, leave, return or are retired. An `all` rule with late and replaced members. Two holders of one name, across an outage. |
| Cost and relays | Two costly rules beside a cheap one. A hub cut off for 8 s. Relays up to 9 s late across restarts and a change of rules, compared exactly with vector clocks. |
| Disks and cursors | A wiped disk, an old one, another cluster on all three addresses, and the data of 7f3e259 after `kill -9`, each on one shard and on three. A split. |
| Files | 31 traces that cannot be judged, and the known faulty files and scripts |

| `verify`, for 2 minutes on 12 cores | Seed | Changes a second | Faults | Violations | Slowest | Result |
|---|---|---|---|---|---|---|
| d22fbe6, uneven | 70246 | 295,000 | 28 | 2.6M | 2.9 s | Held |
| d22fbe6, even | 70247 | 1,200,000 | 16 | 11.1M | 7.7 s | Held |
| f438f0c, uneven | 70310 | 286,000 | 38 | 2.2M | 5.6 s | Held |

## What failed

| Fault | Seen on | State |
|---|---|---|
| **False `proven` and false `clear`.** A chain whose stamps have no times ends at an unmeasured member of an `all` rule over 20 or 80. It showed in all 40 such files, and live when the receiver used the Go SDK `WithoutMeasurement`. Groups of up to five were right. | f438f0c, 7cd04e9 | Open at 7cd04e9 |
| The same, in a `pairs` group of 24 | 632cdd7, 102b8a1 | Fixed by c212da0, and confirmed |
| d22fbe6 undid all of 731b8a5, with its tests, so nothing failed. With the tests put back, three good clocks stayed in doubt. | d22fbe6 to 7cd04e9 | Restored by d461183 |
| A good Python clock that closes just after a pause or a stall of the nodes ends `uncertain` for up to 0.34 s, which hides its last violation | 102b8a1, in one busy run of six | Needless doubt; open |

Two cases asked for more than is promised, and were changed after they failed:

- A Python clock freezes for 0.3 s, and its process closes. Its last span is `uncertain`, as it should be, but its `to` was up to 0.27 s before the true end. That is within its measured range, so the case now allows the clock's own error.
- In a file, a pattern's member ends with `last`, and its next incarnation starts at `seq` 9. `check` gives no verdict for the time between, and exits with 0. A stream may start at any `seq`, so the case now requires only that this time is not `clear`.

Other early failures were the script's: a simulated steady clock that went back, and chains that were slower than the skew.

## Changed tests

From 29980c8 to f802ed9, and the pacer's in 749f040.

| Test | As strict? |
|---|---|
| `delay_test.go`, `stalls_test.go` | Yes, now that d461183 has restored five cases and one test. The net diff hid their loss; only the diff of each commit showed it. |
| The oracle's `checkDisputes` and its worlds | Stricter: an early message with no time counts, and there are four more worlds. |
| The oracle's `inherits` | **Slightly less.** More predicates count as skewed after a change of epsilon, and those are checked for safety, not for exact violations. It follows from the detector now using those messages. |
| `TestOtherEvidenceEndsTheDoubtOverAMissingRelay` | Yes. Its input gained an event. The old input now gives `clear`, rightly, since no event of the sender could begin an early chain. No test holds that answer. |
| `TestManyMembersInDoubtAtOnceHoldUpNoViolation` | About. Its limit is now for a step, not for a second, as the design is. It asks for the violation after one step, and adds a restore. Its loop drops `Step`'s error. |
| `TestOnlyPresentMembersFillAGroup` | Stricter: it passes the group's limit again. |
| The pacer's two expectations | Yes, both are exact. 12 ms of queueing gives 7 ms and 15 ms gives 10 ms, as the limit of two intervals from ac6f4a0 implies. They hold that choice, and do not show that it is best. |
| All others | Only additions, or changes that weaken no check |

## On the final code

A second check ran the same script once on e16924c: 347 of 348 cases passed, with no false `proven` or `clear`, and no lost event. The large `all` rules now pass. The one failure was needless doubt, for 0.34 s before two processes closed.
`verify` held every promise in [two runs](runs-under-faults.md#long-runs-of-verify).

That check rejected one case that the first had loosened. With its original limit, two cases of a frozen Python clock fail: the last span ends 58 and 11 ms before a true overlap, which no verdict covers. That is [an open fault](../../internal/judge/README.md#what-cannot-be-caught).
