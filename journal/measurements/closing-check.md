# The closing check

The promises were checked from outside while the last fixes landed, and again on 10c6b17d, which has the code of the final figures. Later commits mend repeated witnesses, a group's turnover, a needless gap and a lost wake-up, so [most of it was run again](#after-the-last-fixes).
Everything ran on 4 cores of a shared machine, whose load was between 20 and 110 on 32. [Earlier checks](first-five-checks.md) are of earlier releases.

On 10c6b17d no acknowledged event was lost, no proof was false, and no violation lay in `clear` time beyond what the manual allows. **But `verify` failed one run of two, `test/blackbox` both, and the record one of four.** [What they found](#found) is a repeat, a merged witness, needless doubt, and a report that was 0.1 ms short.

## The record

A checker that shares no code with skewmon noted what 20 senders sent and were told, and held that to true time. They were Go SDK, Python and plain HTTP senders, under 21 rules of every form. They stall for up to 6.5 s and restart, and three pass a lock through relays.
Meanwhile nodes were killed (one or all), frozen, cut off, wiped and put back to old copies, and a backup was taken and restored. It is a throwaway script, and is not in the repository.

Four runs of 36 s gave 108,364 events and 122,784 verdicts: on 1 and 3 shards, and on each through a rolling upgrade from bc6d8532 with that release's clients. Upgrades had only kills, freezes and cuts.

| Promise | Checked | Result |
|---|---|---|
| P1: acknowledged events are kept, alike on every node and in a backup | 193 incarnations | Held |
| P2: a violation cites saved intervals that match within epsilon | 65,068 | Held |
| P2: no chain of messages orders them; a proof is true | 3,776; 22,114 | Held |
| P3: each true overlap of a pair is reported; within 10 s | 31,308; 46,959 | Held, at worst in 5.2 s |
| P3: each true violation of a group has a witness | 7,495, leaving out 1,085 that lay beside `skew` or were under 6 ms | All but one, at a handover |
| P4: order, nothing taken back; `watch` and cursors miss and repeat nothing | 122,784 | Held |
| P8: a node that answers has all that was acknowledged | 918 reads, 15 of them a returning node's first | Held |
| `clear` is true; verdicts leave no hole | 52,272; 46,838 | Held. In 8 cases a member came back late to a group with no `size`, and its violation was `late`. |
| Reads by time, reports, exports, states | 135,002; 6,166; 96; 9,316 | Held |

**It can fail.** Each of nine kinds of damage to the record was caught: lost events, false proofs, reversed order, dropped verdicts of three kinds, repeats, a pair that messages order, and stretched `clear` spans.

**What it excuses.** A `clear` span's end may be out by 6 ms or the middle of a measured clock's bounds. A witness may come again after skew, a change of members or a silence, under `for` after any doubt, and if a count's is only `possible`. A read by time need not give a count's witness that a `gap` or a later witness has followed. Most of these were added after a complaint was read.

A second checker, in Go, has 200 towers with uneven rates, a hub, messages and drifting clocks:

| Run | Result |
|---|---|
| Nine faults in turn, 30,000 changes a second | All 54,669 true violations were reported, at worst in 5.1 s. |
| 80% bad clocks, 3 shards, nodes failing (P5) | Held |
| Sabotage, which must fail | P1 to P4 and P8 broke. |
| All nodes down for 30 s, 600 towers, 100,000 a second (ad50e04f) | All 118,740 were reported, at worst in 6.9 s. |

**Folders of all five releases** were killed with -9 while saving, opened, killed again and opened again. Events, verdicts and cursors were kept, and each of 5,256 planned violations was reported once.

All that, with two runs each of `verify` and `test/blackbox` (at `-rate 500`), took 14 minutes, of which the last took half.

### The 161 complaints about counts

An earlier checker complained 161 times that a count's violation was missing, or its time unjudged, in an upgrade. Its script and record are lost, so we rebuilt the check both ways.
A group's verdicts name its members of that moment, and those change as members join. To take each set of names for a lasting predicate gave 76 to 346 such complaints in every run: on bc6d8532 alone, on today's judge alone, and in upgrades. To judge the whole group gave none of them.
So the checker was very likely to blame. But upgrades did lose counts' witnesses then, [in other ways](../bugs/handover-mistakes-witnesses.md), so some of the 161 may have been right.

## Found

| What | By | State |
|---|---|---|
| A handover cut a standing violation to nothing, so reports fell below the truth. It also repeated counts' witnesses. | The record, on dd2160c0 and fa5063a8 | [Mended](../bugs/handover-leaves-hole.md) |
| A clash of a name's older holder stayed `clear`, if the newer had restarted. bc6d8532 was right. | An old script | [Mended](../bugs/contest-skips-a-run.md) |
| Three shards on 4 cores never catch up after all nodes are killed. bc6d8532 does, within seconds. | `test/blackbox -seed 7102 -shards 3`, on 4b189f73 and dec5da7c | **[Open](../bugs/questions-outrun-answers.md)** |
| One witness is reported under two relays' names. | The same at `-rate 500` | [Its likely cause is fixed](../bugs/two-relays-repeat-witness.md). That run was not repeated. |
| 51 violations are `possible`, which `check` proves. The three that we read are of the outage. | The same run | Not traced. Relays that answer over 5 s late would explain it. |
| A short stretch under `for` is a `gap` of 117 ms, 0.4 s before a change of rules, while the leader is cut off. | `verify --seed 901 --duration 45s` | [Mended](../bugs/change-doubts-ended-stretch.md). Our own replay of the saved events gave `clear`. |
| A report's most is 0.1 ms under the truth. The violation was dated 0.2 ms after the range, and seems not to have been published yet: asked later, the most was 4.8 ms. | `test/blackbox -seed 7101 -rate 500` | A limit, now in the manual |
| At a handover, a group's witness within epsilon of a published one is taken for it. The time is violated or uncertain, and the count one low. | The record, in 2 of the last 4 upgrades | A limit, now in the upgrade's notes |

`verify` held on seeds 831 and 832 (4b189f73) and 902. `test/blackbox -seed 7101` held at its default rate on 4b189f73. On dd2160c0 neither seed finished, while other work shared the cores.

**A wrong guess:** `watch` seemed to fall 10 to 26 s behind on 4 shards. It was the checker's reader. With a process of its own for that, `watch` kept up through kills, wipes and `cluster add`, at about 5,000 verdicts a second.

## After the last fixes

The same script ran once on 208f210a, which has the final code, with new seeds, on 4 cores beside the test suite. **Everything held:**

- the record's four runs, on 1 and 3 shards with and without an upgrade: 94,980 events and 134,845 verdicts;
- the folders of all five releases, after kill -9;
- `verify` on seeds 951 and 952, the second on 3 shards;
- nine faults in turn, with all 53,359 true violations reported within 1.3 s, and the run with bad clocks. The sabotage was caught.

`test/blackbox` and the old scripts were not run again. The whole test suite passed on 2 cores at 61179bbc, and not on the final code.

## The scripts of earlier finds

On dd2160c0, four at a time, 13 of the 15 for bc6d8532's bugs were right, and 269 of the 295 for older ones. Here are the other 28. A quotation is the sentence of the contract that withdraws what a script demands.

| Scripts | Why |
|---|---|
| 1 | A fault: the older holder, above |
| 2 | Listed: old-clear-stands, and stall-repeats-witness, whose repeat is now marked and not counted |
| 5 | Too slow on shared cores, and right when run again on a later commit with the cores free |
| 3 | The harness: they expect no `SealedError`, or read what has expired. One was mended here, and is right. |
| 7 | An event "from before a seal, a leave or the rules that are kept, may be refused". Only one of these stories was mended and run. |
| 3 | Of a late verdict, "the rest of such a name is not fixed". The `gap` is there. |
| 3 | "Epsilon proves only in a history" |
| 1 | "With one sign, violations are still reported" |
| 1 | A change of rules applies "from what that shard has already judged if that is later" |
| 2 | "No chain of messages is searched for skew". In one, false offsets give **false proofs** with the basis `reported`, as [the promises](../../docs/promises.md#what-a-proof-assumes) warn. |

## As a new user

With the archive of 61179bbc, outside the checkout and from the manual alone, these were right: `lab replay` with bad flags, `lab run --cluster` (its set is removed, also on a signal), and a team's token with the Go SDK and Python. Two of the SDK's messages misled, and are mended. `demo` ran from a fresh clone on 2 cores.
Of 130 respellings of a rules file, two topologies and a trace, none crashed, and each refusal named a cause. One changed a verdict unsaid: text is compared byte for byte, as the manual now says.

## Second readings

Every test that was changed between dd2160c0 and 10c6b17d was read, apart from golden files, as were `verify`'s allowances for a handover and the oracle's for a resumed witness. They are as strict, or follow two changes of the contract: [a costly rule may be late for good](../bugs/shared-process-never-refused.md), and [a walk that gives up](../bugs/dragged-chain-refutes-nothing.md) makes a true violation `uncertain`.
`verify` does not check that a handover's violation lasted over epsilon before it comes again, nor that an upgrade took place when it excuses one.

## Not checked

P7, and P6 beyond `verify`. The model load, more than 9 nodes, real networks and power cuts. Expiry, full disks and alerts, beyond the old scripts and `verify`. `watch` across a split, the C library, the page, and `lab host`. The old scripts and `test/blackbox` at its default rate were not run on 10c6b17d.
