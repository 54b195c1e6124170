# The first five checks

The promises were checked once more from outside, with a checker written from the public contract alone. It shares no code
with `skewmon verify`, the oracle or the detector. The machine was shared, with a load average of about 75 on 32 cores at first.

## The checker

`test/blackbox` runs the real binary as three nodes. Fourteen SDK towers and six HTTP towers, three of those with `offset`s, change
channel at rates that follow Zipf's law, with bursts, and exchange stamps. One tower is only a relay. Clocks are up to 1.5 ms out, and one
runs 40 ms fast for 3 s in every 20. The rules are one over neighbours and one `all` rule.

After a kill of each node to take its backup, each round of faults has, in a drawn order: a kill, a clean restart, a freeze, a wipe, an old copy, a wipe and an old copy while a second node is
frozen, and a kill of all three. A follower takes its cursor to another node twice a second, and each node is asked every 10 ms for the newest
acknowledged event. The record has every event's true time and vector clock. Afterwards it is compared with each node's events and
verdicts, and with `skewmon check` on the export.

| Seed | Shards | Code | Faults | Events | True violations | Slowest report | Result |
|---|---|---|---|---|---|---|---|
| 90101 | 1 | 8fe7acf | 8 | 628,575 | 494,080 | 3.5 s | Broke: second fault below |
| 90102 | 3 | 8fe7acf | 8 | 523,703 | 411,575 | 1.8 s | Broke: first fault below |
| 90102 | 3 | with the first fix | 8 | 506,654 | 413,284 | 1.6 s | Held |
| 90103 | 1 | with the first fix | 24 | 742,769 | 546,554 | 3.4 s | Held |
| 90104 | 2 | d528c92 | 8 | 187,082 | 121,687 | 1.9 s | Held |
| 90105 | 1 | ac7caeb | 16 | 325,329 | 212,882 | 2.2 s | Held |
| 90106 | 3 | ac7caeb | 16 | 359,917 | 227,892 | 1.1 s | Held |

A seed fixes the order of faults and the draws, not their timing, so a rerun is weaker evidence for a fix than its unit test.
In the runs that held, the only true violations left `uncertain` involved the bad clock. Up to two `skew` verdicts a run fell on good clocks. The one that
was looked at lasted 1 ns, as a pair that narrowly fails the epsilon test does.

## Faults found

**A bad clock was forgiven while every node was down.** Restarted nodes have new reference clocks, so frames made during the outage get no
bounds. The detector read "no bounds" as "no offset", although it had measured that clock 40 ms fast a moment before. In an outage of 2.5 s it
published 74 `proven` violations that never happened, missed 642 true ones, and cited 92 that were not causally consistent, since a long
search for a chain trusts corrected times. It takes a skewed clock and a full outage together.
A clock whose measurement lapses now keeps its last offset plus its steps, and those frames wait for a fresh measurement like coarse ones.
Tests: `TestABadClockStaysBadWhileNothingMeasuresIt` and the two after it.

**An `all` rule's certainty depended on batching.** For 2 of 1.2 million violations the cluster said `proven` and `check` said `possible`. Only an
interval's newest event was compared with the third member's start. If that was a close with looser bounds, the proof from an earlier
heartbeat was lost. Both answers were true of the world. Earlier events now count too: `TestAWideProofDoesNotDependOnWhetherItsCloseWasSaved`.

**Partly fixed: a bad clock that starts during an outage.** Its first frames have no bounds and no earlier offset, so they look like those of an HTTP
sender. In a hand-written trace with a clock 8 h fast, the predicate began 8 h ahead and published nothing, even once the clock was right and
measured. The first bounds now undo a start that is over a second fast, and that trace gives its violation. With a clock 40 ms fast, another trace
still gives a `proven, declared` violation for states that were 10 ms apart. A likely cure is for the SDK to give such frames a floor far in the past, which
leaves a one-sided bound. That turns `proven, declared` into `possible` for good clocks too, and was not tried then.
[Clock bounds](../decisions/clock-bounds.md#events-that-nothing-measured) tells how it was fixed, which also replaced the first fix above.

## The rest

| Check | Result |
|---|---|
| A script of about 300 HTTP and command-line assertions, on one shard and on three: fields, 400, 409, 410, 413 and 503, filters, cursors, each `uncertain` reason, `/via/`, a false stamp, silence, retention, a rule change, another rules file at restart, and `check`'s exit codes. It is not kept. | All held at 8fe7acf, and on one shard at ac7caeb |
| `verify`, seed 880131, three nodes, 27 faults, at 8fe7acf | Held; slowest report 5.2 s |
| `verify`, seed 880977, nine nodes, 24 faults, at 8fe7acf | Held; 5.3 s |
| `verify`, seed 881313, nine nodes, 12 faults with moves, at 8fe7acf | Held; P5 not tested |
| `verify`, seed 882718, three nodes, 11 faults, at ac7caeb | Held; 5.3 s |
| `lab run` of `matching.yaml` with seed 4711, replayed on fewer cores | Schedule, results and report identical |
| The README's commands and snippets; the demo on two cores, ended with Ctrl-C | Worked, and left no process or file. Python was run from `PYTHONPATH`. |
| `go test ./...` in a fresh clone at 9d93cdb | Passed, in 56 s on 14 cores |

## The second check, at 5942c84

By then there were a parallel detector, the registry, the sieve, carried bounds and oldest-first admission. The promises were listed again, apart from
the work on those, and 17 rows were added to `docs/promises.md`. No false verdict or lost event was found, and no product code was changed.
Two things are missed and not fixed: P3 on separate machines at 900,000 changes a second, and a hole of under epsilon after a process ends.

### The outside checker, extended

It gained a `pairs` rule over 20 processes, an `all` rule over 70, and three towers that start while no node is up, one of them 40 ms fast.
It also looks for holes after clear spans, and for clear spans inside long violations. `-unlike` gives the nodes 1, 2 and 4 cores.
Three bugs were planted, one at a time, and each was caught:

| Planted | Caught as |
|---|---|
| The registry takes an interval to end 1 ms early | 15 true violations not reported |
| The sieve's bars run 30 ms too long | 505 violations in clear spans |
| Frames from an outage get no measurement | 318 `proven` violations that did not happen, and 2,407 verdicts decided during skew |

The runs had a virtual machine of 8 cores, alone or beside one other run.

| Seed | Flags | Faults | Events | True violations | Slowest | Result |
|---|---|---|---|---|---|---|
| 91011 | `-duration 150s -rate 500 -unlike` | 32 | 1,784,068 | 1,137,194 | 1.6 s | Held |
| 91012 | `-duration 150s -rate 500 -unlike -shards 3` | 32 | 1,648,993 | 1,089,739 | 1.6 s | Held |
| 91013 | `-duration 60s -rate 500 -unlike -shards 2` | 16 | 1,057,158 | 724,923 | 1.4 s | Held |
| 1 | `-duration 70s` | 16 | 2,422,030 | 2,358,350 | 2.5 s | One hole, below. All else held. |
| 1 | `-duration 70s -unlike` | 16 | | | | Did not finish, below |

The first runs of 91011 and 91012 failed on three of the new tests. In each example that was traced through the record, the test asked too much:

- It wanted `uncertain` while both of a pair's clocks were 40 ms fast. They agreed with each other.
- It wanted a good clock's interval cited to its close. That event had a message from the fast clock, 12 ms before it was sent, so the interval was cut.
  The contract speaks only of clipping the bad clock's interval. Clipping its good partner's too is an interpretation: such a message does not show which clock is wrong.
- It allowed no clear span within a run of violations. Spans of 3 and 54 µs lay between two of them, where corrected times are inexact.

With those corrected, the three seeds held. A second reading found the last two corrections too lax. A cut must now lie beside a published skew span, and adjacent clear spans are joined
and may last 500 µs, plus the offset of a clock with no bounds. The table has the runs after that, but for seed 1, which ran before.

**The hole.** An HTTP sender ended with `last`. Its partner opened a matching interval 124 µs later by corrected time, which is a `possible` violation. Nothing covers those 124 µs,
which should be a `gap`. Nothing false is published, and the oracle asks for coverage only while all processes run. The outside checker still fails on it.

**The run that did not finish.** The node with one core came back with an old disk. After the 30 s that the checker allows, it had applied 140,033 of
151,673 entries. A node judges all the log that it lacks again, here at about four times the speed at which it was made, so its return takes longer as the history grows.
With all cores, a wiped node took about 20 s. No promise limits that time.

### A missed P3 that was the checker's own

One run at about 62586cc, on overloaded cores, read verdicts 10.9 s late, from the moment that a node was killed. That looked like a 10 s timeout, but only
delays over 10 s are printed. Its files were lost, so the conditions were set up again at 62586cc, with two runs on four cores. The checker caused two delays:

- Its follower parsed each verdict as it read it. A second follower that parsed afterwards ran beside it. Their worst delays, outages included, were
  14 s against 8 s in one run, and 19 s against 8 s in the other.
- Its HTTP senders drew a node for each attempt, and lost a second whenever that node was catching up. Five such draws in a row were seen, and events stayed unsaved for up to 9 s.

Both are fixed, and P3's limit is unchanged. A late sender also showed a case that was not documented. In a run at a425a76 whose relays were saved over 5 s late, the cluster and `check` differed on
the certainty of 34 violations. Those looked at were `possible` in the cluster and `proven` in `check`. The detector waits no longer for a proof than for test 3, and `docs/verdicts.md` now says so.

### Separate machines

[The results](../bugs/bugs-found.md#runs-on-the-way-to-12m-a-second) are with the other old runs. A first run of 77 s at 900,000 changes a second held, with 5.8 s at worst, so that load was tried for longer.
In its fifth minute all nodes lost power, and none was ready for 8 s. Eleven seconds later, the 20 predicates that were logged had got through only 1 to 7 s of that outage, and the
leader had just been cut off. The same faults were then run at 600,000.

A node took up to 5 s from its start to knowing a leader after a real power cut. A likely cause is that segment indexes are not synced, so the newest segments are
scanned again from a cold disk. That was not profiled. Syncing each index would cost one fsync for each 64 MiB, and might shorten the outage and its backlog.

### Changes to other tests since 62586cc

| Change | Finding |
|---|---|
| `verify`'s checker | Stricter: it excuses a false proof and needless skew in fewer cases. The rest is logging and reply timestamps. |
| The oracle | Stricter: three more worlds and a second `pairs` rule. No property was weakened. |
| `TestTurnsAndRegistriesFindWhatPromptPairsFind` | It compares both turns and the registry with prompt pairs, and coverage shows that both run. It no longer compares the order of a verdict's two intervals. |

## The third check, at 206c8ed

The table gained ten rows. No acknowledged event was lost, and no `proven` violation was false.
P3's time limit is missed more often than the earlier runs showed, and P5 broke once.

### Results of the third check

| Where | Commit | Changes a second | Length | Faults | Slowest | Result |
|---|---|---|---|---|---|---|
| 14 cores | 206c8ed | 1,213,000 | 20 min | 135 | 6.5 s | All held, over 114M violations. One node took 33 s to be ready. |
| 14 cores, three seeds | 09dec6e | 1.2M | 150 s each | 89 | 5.8 s | All held |
| 8 cores | 206c8ed | 298,000, uneven | 20 min | 211 | 40 s | P3 broke in 6 of 136 episodes, and P5 once |
| 6 cores, nine nodes | 206c8ed | 30,000, uneven | 20 min | 229 | 20.9 s | P3 broke after two overloads |
| Separate machines | 09dec6e | 600,000 | 8 min | 85 | 20.4 s | P3 broke for three predicates, after a step of 8 h |
| Separate machines | 09dec6e | 900,000 | 8 min | 67 | 7.4 s | All held. It drew no such step. |
| Separate machines, two shards | 09dec6e | 300,000, uneven | 5 min | 46 | 40.8 s | P3 broke in three episodes |

At 206c8ed the simulation passed 10,000 new seeds of each workload, with 763,357 faults. The six planted bugs were caught, and a lab replay was identical.

### The outside checker, extended again

- It judges every matching pair of HTTP towers by all four tests, from the record. So it now checks `possible` violations, refutation and certainty, in both directions.
- It rewords two rules every few seconds without changing their meaning, so that all its checks apply across changes of the rules.
- It requires coverage from a predicate's first moment to its last, and after a violation too. One `all` rule has a bad clock.

| Planted | Caught as |
|---|---|
| Test 4 is off | 1,919 reported pairs that fail a test |
| A changed predicate ignores the intervals that are open | 25 violations in clear spans |
| An opening is matched only with the partner's newest interval | 19,799 pairs that pass all tests, unreported |

### Found

| Seen by | Fault | Outcome |
|---|---|---|
| blackbox 510605 | A shard sealed another shard's healthy relay, since it had not copied it for `max_silence`. 173 true violations stayed `uncertain` for good. | Fixed in 191dcce |
| blackbox 510605 | Shards gave up on live processes whose copies lagged by `max_silence`, here 2 s. 17,376 true violations lay in gaps. | [Fixed later](../decisions/late-arrivals.md) |
| blackbox 510608 | A predicate that began in a skew window left out one `possible` pair at its end. | Fixed in 2c65566 |
| blackbox 510609 | A large `pairs` rule covered a backlog in spans of up to 1.8 s. | Fixed in c9bb7a7 |
| blackbox 510615, 530715 | A process that only a pattern names started in an outage, and its rule changed before its events arrived. It was judged only from the change: 2.7 ms late in one run, and 5.7 s, with 60 true violations, in the other. | [Fixed later](../decisions/late-arrivals.md) |
| blackbox 530716 | Two processes that were both given up on had 0.3 s with no verdict between two gaps, probably at a change of their rule. | [Fixed later](../decisions/late-arrivals.md) |
| Simulation, seed 8006385 | An `all` rule whose members ended at the same moment kept its last span for up to 2 s. | Fixed in 206c8ed |
| verify 530702 | P5: a clock that had stepped by 12 ms was decided for up to 45 ms as a network delay ended. | Fixed in 09dec6e |
| verify 520601 | P3: a few predicates catch up too slowly, below. | Remains |

**P5.** The stepped clock got fine bounds a moment before its partner did. That ended its doubt, and the partner's coarse range allowed agreement.
`verify` saw only the edge of it, since it lets a `declared` label be 250 ms out. Reading the history showed it in 9 of 37 repeats, and in none of 12 after the fix.

**P3.** A hub's neighbour is cut off for 8 s while acknowledgements are lost. About five predicates of 1,100 are then late: the hub's, and those that join an HTTP sender to a tower.
Their walks are long, and each is behind by a different amount. In a profile, 56% of a node's time went on reading chunks back for them.

```sh
echo '{"schedule":[{"rest":"4s","faults":[{"kind":"lose-acks","hold":"2.754s"},{"kind":"cut-off","process":189,"hold":"8.45s"}]}]}' > s.json
skewmon verify --schedule s.json --seed 520601 --towers 300 --rate 2000 --keep-going --history-mb 0
```

| Commit | Slowest violation in each run, on 12 cores |
|---|---|
| 9978acd | 12.2, 11.5, 11.3 and 14.9 s |
| 191dcce, just after an attempt to fix it (d69d0a6) | 9.9 s |
| 206c8ed | 17.7, 40.2 and 12.7 s beside other work; 40.0 and 27.5 s without |

The checker gives up at 40 s. The last two runs had the 14.9 s one between them, so the final code is worse here than before. [A later comparison](../decisions/many-cores.md#stragglers-at-thirty-different-times) points to the fixes to clock doubts, and to the host.

On separate machines the earlier result turned round: 900,000 changes a second held through 13 power cuts of all nodes, and 600,000 did not hold.
So the draw of faults matters more than the rate. The slow predicates there were again those of an HTTP sender and a tower, after a step of 8 h.

### Earlier findings

| Finding | Now |
|---|---|
| An `all` rule's certainty depended on batching, where the proof rested on epsilon | Fixed in 94cfde1, and not seen again |
| `check` lacks a `possible` witness when a member returns within epsilon | Documented. The checker counts them: up to 20 a run. |
| A process that began after it was given up on was not covered | Fixed in 94cfde1. The checker's excuse for it is gone. |
| An `all` rule's silent members were sealed one a second | Fixed in 94cfde1 |
| The hole after a process ends | Fixed |

### Changes to the checkers

| Change | Reading |
|---|---|
| 81697ab, 9785266 | Stricter. The first dropped the demand that a cut interval's partner really was fast, and the second restored it. |
| a626aed | Too lax in three ways, all now closed. Any gap that touched a violation excused it, so did a late first start, and any span of a returning tower could be long. |
| 78bdaaf | A new excuse, but only for `possible` witnesses of `all` rules that cite a replaced incarnation |
| Older excuses | A repeat near a bad clock now needs a skew span between the two. A true violation left uncertain on good clocks was only counted, and now fails. |
| `TestALeaseFollowsHowOftenTheRelayIsNeeded` | Not as strict as it was. A rare relay could be copied for 0.2, then 0.6, then 3 s a join, and now 1.5 s. That follows the longer lease, and bounds only cost. |

Three failures were the checkers' own, and each correction is narrow:

- Two violations lay in a gap by their labels, and 40 µs past it by true time. Gaps now get the allowance that clear spans have (510601).
- An interval was rightly cut by a message that left while its partner was fast, and arrived once that clock was right (510606).
- `verify` did not know that a tower has no state between its first `Receive` and its first `Set` (520603).

We also took 510609 for the checker's fault and excused it. The next run showed that it was the product's, and the excuse was taken out.
In 530716, with a `max_silence` of 2 s on starved cores, HTTP towers were rightly sealed. The checker cannot go on from that, so most of that run says nothing.
530717 is void: its data was deleted by mistake while it ran.

### One failure on two cores

At 09dec6e, `go test ./...` ran once on two cores, while the whole of CI used the machine's other cores and its disk. `TestOverloadIsRefusedAndPasses` failed: five pairs were decided only up to the
start of the overload until 10.07 s after it ended. Alone on two cores, six runs of that test took 0.1 to 0.7 s. Starvation is the likely cause, but a stall of just 10 s may be a timeout. It was [traced later](../bugs/bugs-found.md#by-running-the-tests-on-a-bad-host), and was no timeout.

## The fourth check, at 5b61089

The table gained four rows, and [the results](#the-long-runs-on-one-machine) are below. `verify` was built to describe 50,000 findings a promise, not 20, so that late violations
could be told from missing ones. Nothing else in it differed.

| Seen by | Fault | Outcome |
|---|---|---|
| blackbox 630801, at f0cb5b6 | A process that was given up on before its first event began, and a stamp of its was saved before its event. The pair was `uncertain` at once, and five true violations were never reported. | Fixed in 5b61089 |
| The same run | The checker's own: a message from the future clipped a good clock's interval at its start, and it allowed that only at the end. | Corrected in 2c632ac |
| verify 650802 | Two violations stayed `uncertain` with reason `relay`. The verdicts named towers whose events were saved, and the cluster had no `/via/` verdict for them. A search that reaches `maxWalk` would do this, but that was not reproduced. | Remains |
| verify 650801, 650802 | A clock that was set right stayed in doubt for up to 40 s. | Remains |

**The doubt** is the documented minute, and `verify` allows 15 s, so one of the two must change. Setting a frozen or drifted clock right is a step that nothing undoes, and wide bounds never show that it was
a correction. In the third check, nodes came and went so often that this test was mostly off. This schedule gives 78 findings at both 09dec6e and 5b61089:

```sh
echo '{"schedule":[{"rest":"2s","faults":[{"kind":"clock-freeze","process":4,"hold":"2s"},{"kind":"slow-senders","by":"3ms","hold":"30s"}]}]}' > s.json
skewmon verify --schedule s.json --seed 650901 --towers 12 --rate 100 --no-uneven --keep-going
```

**1.2M a second.** We first blamed steal, which was 25% or more whenever all three runs were going. But the run was overloaded alone too, with 2%.
So we alternated it with 09dec6e, which had held before, on the same 14 cores. Each run had seed 650701 and `--duration 25s`, and was stopped at 70 s.

| In order | Commit | From the start until the first fault was decided | Outcome |
|---|---|---|---|
| 1 | 09dec6e | 47 s | Overloaded, and stopped |
| 2 | 5b61089 | 47 s | Overloaded, and stopped |
| 3 | 09dec6e | 13 s | Kept up. It refused 0.25M changes, and all held. |
| 4 | 5b61089 | 27 s | Fell behind. It refused 3.9M changes, and all held. |
| 5 | 09dec6e | 48 s | Overloaded, and stopped. P3 broke. |

So the host was slower than before, in a way that steal does not show, and it varied from minute to minute. These few runs do not rule out that the newer code is also slower.

| Trials at f0cb5b6, with about 35% steal | Result |
|---|---|
| verify 630702, uneven, 160,000 a second made, 9 min | P3 broke after a blackout: 12.3 s |
| verify 630703, nine nodes, 9 min | P3 broke after a blackout: 12.6 s |
| blackbox 630803, one shard, `-silence 2s` | Held |
| blackbox 630805, four shards, `-silence 2s` | Failed, as two HTTP towers were sealed and the checker cannot restart them. Tests were sharing its cores, so it says nothing. |

### The long runs on one machine

```sh
skewmon verify --seed 650701 --duration 20m --keep-going --towers 600 --rate 2030 --no-uneven --history-mb 0 --node-arg=--disk=3GiB
skewmon verify --seed 650702 --duration 20m --keep-going --towers 200 --rate 1500 --history-mb 0 --node-arg=--disk=2GiB
skewmon verify --seed 650703 --duration 20m --keep-going --nodes 9 --towers 100 --rate 300 --history-mb 0 --node-arg=--disk=1GiB
```

These ran side by side on an AMD EPYC virtual machine of 32 cores and one disk. Each run's nodes, load and checker shared its cores.
"Steal" is the share of those cores' time that the host kept. It was 23 to 32% in the first five minutes.

| Changes a second, asked and made | Cores | Steal | Length | Faults | Violations checked | Slowest | Result |
|---|---|---|---|---|---|---|---|
| 1,218,000 and 899,000 | 14 | 22% | Ended after 5 min | 9 | 3.3M | 40.6 s | Overloaded. **P3, P6 and `alive` broke.** |
| The same, alone | 14 | 2% | Stopped after 2 min | 5 | | 14.0 s | Overloaded. **P3 broke.** |
| 300,000 and 215,000, uneven | 8 | 13% | 20 min | 184 | 25M | 6.2 s | All held |
| 30,000, uneven, on 9 nodes with 7 drains and adds | 6 | 9% | 20 min | 147 | 14M | 11.4 s | **P3 broke** in 1 of 101 episodes |

- **The promises are not confirmed at 1.2M a second.** In the first run the cluster saved 600,000 to 750,000 a second, and senders fell over two minutes behind.
  A wiped node was not ready after 3 minutes. The P6 finding is that backlog: it was still being saved, in order, when the checker's 90 s ran out.
  Older code that [held at this load](#the-fourth-check-at-5b61089) before was overloaded in two of three short runs on this host, so its speed is one cause. The code may be another.
- The nine nodes were late after a blackout, from which they took 9.4 s to be ready. Eight violations were still waiting for a relay at the limit. Their verdicts
  expired before anyone looked, so whether they came later is not known.

| Other checks | Result |
|---|---|
| [A hub's neighbour is cut off](catching-up.md) while acknowledgements are lost, three times. 600,000 a second were asked and 480,000 made, on 12 cores with 2 to 5% steal. | 9.0, 10.4 and 14.2 s. **P3 broke** twice. The violations were late, and none was lost. |
| The first command for 90 s on all 32 cores, at 7b016af and 471fed8, which change only the detector's use of memory | At 7b016af all held, and the slowest took 9.2 s. At 471fed8 **P3 broke**, with 16.0 s. |
| The outside checker, seven seeds, on 1 and 4 shards, two of them with a `max_silence` of 2 s | All held. The slowest took 1.6 s. |

### The long runs on separate machines

```sh
skewmon verify --cluster a:7411,b:7411,c:7411 --replace-rules --slack 100ms --seed 650801 --duration 8m --keep-going \
  --towers 300 --rate 2000 --no-uneven --per-connection 10 --history-mb 0
```

The second run had `--seed 650802 --towers 150`, without `--no-uneven`. Three AMD EPYC virtual machines of 4 cores each ran a node with `--disk 4GiB`, and one of 8 cores
ran `verify`. Their traffic went through tunnels on their own cores, and such machines vary in speed by up to a factor of two. Steal was 2 to 8% in the first run.

| Changes a second | Shards | Length | Faults, and those from outside | Violations checked | Slowest | Result |
|---|---|---|---|---|---|---|
| 598,000 | 1 | 8 min | 35, 25 | 19.5M | 32.4 s | **P3 broke** in 6 of 28 episodes, by lateness. **P5 and P2 broke**, by needless doubt. |
| 293,000, uneven | 2 | 8 min | 65, 23 | 12.3M | 8.4 s | **P3 broke**: two violations were never reported. **P5 broke**, by needless doubt. |

- The outside faults were 17 power cuts that dropped unsynced writes, 11 of them on all nodes at once; 15 partitions, 8 of them one-way; 9 freezes; and 7 spells of 20 ms
  delay with 2% loss. Each lasted 3 or 4 s.
- At 598,000, the six late episodes were the next six after a tower's clock had stepped 8 h ahead. Four power cuts of all nodes and a storm fell in them, and every predicate was late.
- The two unreported violations each join an HTTP sender to a tower. They happened in a power cut, just after another tower's clock had stepped 1 s ahead, and are `uncertain` with reason `relay`.
- **Needless doubt.** Bounds there were about 1 to 12 ms wide. After a clock was set right, its pairs stayed `uncertain` for up to 40 s. Such doubt [now ends](../../docs/clocks.md#doubt) with the first usual measurement.
  `verify` allows 15 s. The 109 findings against P2 are intervals that those windows clipped: each lies within the real interval, and those that were `proven` did happen.

## The fifth check, at a14b42e

A first checker had found eight wrong answers about clocks. This check repeated those after their fixes, and tried new variants of each kind.
The right answers are model-labelled, from the specification. The machine's 32 cores were shared, at a load average of 40 to 250, so its delays are upper limits.

### Method

| Check | What it does |
|---|---|
| `verify` | 200 towers, 300,000 uneven changes a second, new seeds |
| The outside checker | As above, at light load |
| Scripted clocks | Two plain HTTP senders on three nodes. A script gives each a clock, a delay, restarts, offsets and messages. Every verdict is compared with true time, and the nodes with each other. Of 75 scripts, 21 have good clocks and must stay decided. |
| The same in other settings | Three shards, 32 or 72 members, `all` rules, a join, a return, a lower epsilon, a new rule, expiry, a wipe, and a kill of all nodes |
| Measured clocks | Go, Python and HTTP senders whose clocks step, leap, freeze, drift and lie, while nodes fail and epsilon changes |
| Membership | Good clocks. Processes end, crash, are retired and return, and post up to 3.5 s late with a `max_silence` of 2 s. |
| The known faults | Their 20 files, 9 live scripts, 4 tests and 4 lab scenarios; 37 new files for `check`; and an upgrade from 7f3e259 after `kill -9` |

The scripts are not kept.

### Every run

| Check | Commit | Result |
|---|---|---|
| `verify` 152201 | 3fbb418 | Held: 269,000 a second, 34 faults, 7.8M violations, slowest 6.4 s |
| `verify` 153802, three shards | f6dbc3b | **P3 broke** in 3 of 13 episodes: 12.5 s. All else held. The load average was 190, and only 105,000 a second were made. It was not repeated on three shards. |
| `verify` 160503 | 0e41380 | Held: 290,000 a second, 30 faults, 4.4M violations, slowest 6.0 s |
| `verify` 161205 | a14b42e | **P3 broke** in 1 of 15 episodes: 21.7 s, after a clock stepped 1 s ahead. All else held: 289,000 a second, 24 faults, 3.9M violations. |
| Outside checker 77102, `-shards 3 -silence 6s` | 3fbb418 | **Broke**: 15 predicates ended early, below |
| The same, after the fix | 0e41380 | Held: 1.05M events, 1.28M true violations, slowest 1.4 s |
| Outside checker 160504, `-rate 500` | 0e41380 | No result. Its faults ended, and our time limit stopped it before it had checked the record. |
| Scripted clocks | 3fbb418, f6dbc3b, 866e4e5, 0e41380, a14b42e, 3278120 | 14 of 65 failed, then 11 of 65, 7 of 63, 8 of 75, 9 of 75 and 7 of 75 |
| Other settings | 3fbb418, 0e41380 | 16 of 163 failed, and one gave no result. Then 3 of 74: each is a hole where a slow clock's leaving is dated early, and no false verdict. |
| Measured clocks | 3fbb418 | Six runs, 17,648 true violations, and no false proof or lost one. With one node down and another's clock wrong, times were 23 ms out, and four violations were needlessly uncertain. |
| Measured clocks | 0e41380 | Three runs, 8,578 true violations, and nothing wrong |
| Membership | f6dbc3b, 0e41380 | 16 runs, 18,900 true violations, none lost. Two first failed on our own test, which denied a proof to a state known for one instant. |
| The first checker's eight | 3fbb418, 0e41380 | All right |
| The known faults | 3fbb418 | All right but `pairs-2000-cost` |
| Upgrade | 3fbb418 | Three runs were whole, with 79,440 violations. Two more reached our time limit before they compared anything. |
| Costly rules | f6dbc3b | The cheap rule took up to 0.8 s beside one set, and 5.4 s beside another. Each run met one 429. The load average was about 200. |

### Found and fixed

All but the last two gave false `proven` and false `clear` on clocks that nothing measures.

| Fault |
|---|
| Any step back undid a leap, even one that missed by 200 ms. |
| An unchanged `offset` acquitted a step that contradicted it. A restart cleared offsets that a message had contradicted. |
| Skew that a chain of messages showed was ignored by `all` rules with offsets, and lost to a late relay, a lower epsilon or expiry. A dispute that had ended came back in a later predicate. |
| Small backward readings did not add up. A change of delay was taken for the undoing of a step. |
| With two live holders of a name, an outage of over 2 s ended the doubt, and a real double hold was `clear`. |
| A pair whose member left within about 20 ms of its listed partner's end had no `gap` for that time. A violation there was never reported. |

The last was first put down to the outside checker's `checkEnded`. But a listed process is always waited for, and a ten-line case lost a true violation. The checker was right, and is unchanged.

### Still wrong

| Case | Effect |
|---|---|
| One measured clock steps 1 s ahead, at 300,000 changes a second | **Other predicates are late**, below |
| A sender reports a 200 ms step, and then an `offset` near zero that differs slightly from the last, or the same one after a restart | **False `proven` and `clear`**, with `"basis":"measured"` |
| An unmeasured clock creeps ahead | False `clear` until it is 1 s ahead of its arrival |
| An unmeasured clock leaps and returns exactly, or one reading goes back 20 ms, even across a restart, or small steps undo its drift, and its posts have become 20 to 30 ms slower | Good clocks stay `uncertain` until the posts are as quick as before |
| An unmeasured clock's readings often go back by 3 ms | They add up, and it is often `uncertain` |
| All nodes' clocks freeze for 2 s | Unmeasured clocks stay `uncertain`, as documented |
| `check` on 2,000 processes under a `pairs` rule, with 4,000 events | 27 s of CPU and 2.3 GB at 3fbb418, against 24 s and 1.5 GB at 7f3e259 |

**The fast clock is a regression of the fixes above.** We ran that fault alone, once on each of two commits. At 3fbb418 the slowest violation took 0.1 s. At 3278120 it took 6.2 s at first. Then
the cluster fell behind again, **P3 broke**, and the run had not ended after 55 s. The likely cause is the search for chains, since a fast clock drags every HLC. That was not profiled.

```sh
echo '{"schedule":[{"rest":"3s","faults":[{"kind":"clock-step","process":91,"by":"1s","hold":"3.8s"}]}]}' > s.json
skewmon verify --schedule s.json --seed 161205 --towers 200 --rate 1500 --keep-going --history-mb 0
```

### Changes to tests

| Test | Reading |
|---|---|
| `TestARegistryChangesNoVerdict` | Unchanged for listed groups. For patterns it ignores each gap that touches an absence, which membership requires. It still sees a wrong `clear` or violation, but not a missing gap there. |
| `TestAStepDoesOnlyWhatIsPaidFor` | Stricter on how work follows what is paid. It does not test that one call stops early whatever it is granted. Only the host's cap on a grant now ensures that. |
| `TestSmallStepsAddUpHoweverSlowly` | Stricter. The old one required a timer to end doubt. |
| `TestLateTracesAndAWrongNodeAreNotSkew` | **Weaker**: a node that is 8 h slow became one that is 0.9 s slow. That follows a change in the product, which now doubts every unmeasured clock in that case. |
| The oracle | Stricter, since it follows chains. Its one new excuse is a dispute inherited from a wider epsilon. |

Not checked this time: 1.2M changes a second, separate machines, more than three nodes, P7, and any run of over five minutes.

## Not checked before the fifth

- At 5b61089: 1.2M changes a second with capacity to spare, the long simulation, the planted bugs and the lab's replay.
- At 5b61089 on separate machines: over 600,000 changes a second. More than three nodes were never checked there, and no run was longer than 20 minutes.
- The outside checker at high load, or through partitions, delay and power loss. It never met a 429, so P6 rests on `verify`.
- `all` rules and large groups at high load under faults. `verify` has one `all` rule, over three HTTP senders.
- Whether a `possible` violation between SDK processes could have been proven or refuted. That rests on the oracle.
- Storm folding beyond what `verify` meets, TLS, alerts, the live lab, systemd and macOS, beyond the repository's own tests.
- The figures in the README and the performance pages.
- `pip install ./clients/python`.

## Between machines, with power cuts

Three sets of machines ran `verify` at once, twice, with the faults that [the published runs](runs-under-faults.md#on-separate-machines) list. The second runs are the ones published there.

| First runs, at 1a59573 | Changes a second | Slowest | Broken |
|---|---|---|---|
| 160600 | 593,000 | 12.8 s | P3 3,059 times, by lateness in those that were read; P5 346 times |
| 160604 | About 300,000, uneven | 26.4 s | P2, P3 and P5. Nodes kept leaving and rejoining service, and the run ended with no summary. We did not find out why. |
| 160608 | 97,000, uneven, two shards | 5.1 s | P2 3 times, by intervals cut short; P5 602 times |

Doubt that [never ended](../decisions/clock-doubt.md#when-the-clusters-own-time-is-off) was mended between the two. The second runs, at 3278120, had new seeds and did not break P3, which that change does not explain; the hosts were faster by then.
They still have short spells of doubt over clocks that had once been wrong. That is not traced.

## The last two runs

On a quiet machine, at 09b9dab, the model load held every promise for three minutes (seed 162602). The uneven load, at a quarter of that rate, broke P3 again (162601): 15.3 s, after a node was muted for 2 s, 17 s after any clock's fault.
So a fast clock is not the only way into that stall. Every run that broke P3 on one machine had the uneven load, with its hubs.
That guess was wrong: [the cause](../bugs/dragged-stall.md) was the earlier fast clock after all.
