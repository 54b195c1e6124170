# Tests that changed with the speed work

A fault test may be replaced only by one as strict, unless the contract withdraws what it demands. Nothing excuses a lost event, a false `proven` or a violation in `clear` time.
This is a second reading of the changes after 1f30fdab, by one who wrote none of them. [The reading before](tests-changed-at-the-switch.md) ends there. A ruling is by reading alone, unless it gives figures.

## Changes that hid a bug

| Change | What it hid | Now |
|---|---|---|
| `TestAnUpgradeSurvivesKills` deletes the `birth` files | A restored shard waits for an operator after a power cut. The simulation shows it. | [A known issue](../bugs/cut-restore-waits.md), with a test that always shows it. The upgrade's test stays as it is, since it would meet that bug only by chance. |
| stall-repeats-witness was unlisted, and the promise was reworded | Two members that never change their state are reported at 0 and again at 13 s, after one was silent. "A violation is reported once" is not withdrawn. | [The row is back](../bugs/stall-repeats-witness.md), with a test. The promise allows no repeat after a silence. |
| The oracle's `goesOn` | The same repeat, after a late restart | It stays until that bug is fixed. |
| The tight stories excuse a miss under coarse bounds | No bug was found. But it never asked whether a member had ended, so a judge that just stopped would have passed. | Only in a file, after a member's final event: "In a trace file that stops at the earliest of their final events." Both seeds are pinned. The live one, 60074829, needs no excuse any more. |

## Changes that the contract allows

| Change | The sentence, and what was checked |
|---|---|
| `verify` allows late dates after a sender's wait | "A span's ends are dated to within the clocks' uncertainty." The slack is a tower's recorded wait, and at most 250 ms. The tests of proofs and of lost events did not change, and a missed violation is still found, 250 ms later. |
| A pair's hole of under a reach may be `clear` | The same sentence, which goes on: "and a violation always has its own verdict". See below. |
| A count of 48 near its threshold is slow | "It may make a verdict late, never uncertain." The limits say so, and late-under-load is its row. But it has got worse: 9,600 events of 0.2 s took `check` 0.63 s of CPU, and the fifth release 0.22 s, in one run each. |
| refuted-pair-reported is withdrawn | "No violation waits for a later measurement of a clock." The test still forbids a proof. |
| An old client's expired resend gets `sealed` | "An event that can no longer be judged ... may be refused instead, before it is acknowledged." |
| The weather's audit, at restarts | "Each run of a process's events gets its clock once, from that process's own evidence." And a stretch "gets one verdict", which `standsAt` follows. A stretch in `clear` time is still a fault. |
| `joinsViolations`, and `Doubting` in the test of lists | They admit a short `skew` where the time was `clear`, and no proof. |
| The benchmark's referee dates a pair's first `uncertain` span earlier | "A span's ends are dated to within the clocks' uncertainty." It holds for 250 ms, by the towers' true offsets, and does not touch `clear` spans or proofs. It does count a true violation as `uncertain` that [the judge need not have doubted](../bugs/missed-at-the-start.md). |
| The referee lets a pair be cited again at a skew span's end | "A violation that outlasts the window is reported at the window's end." Only once, clipped, and at that very date. |
| The scenarios' new transcripts | Most gaps grew, and three `clear` spans became `skew`. The gaps that shrank lie at a close or a restart, and "a `gap` is widened to cover that uncertainty" still holds for the three whose stories I read. |

**One reservation about `verify`.** It also lets a violation's own `from` be late, by an earlier frame's wide bounds. The contract raises a `from` "only by what those bounds allow", but also says that it never decreases. Both cannot always hold, and the docs now say which gives way.

**The pairs' holes.** I ran the tight stories on a pair that either member satisfies. Of 2,333 in which both members run throughout, 49 had a `clear` span within an unbroken violation. The checker found no `clear` time further than the clocks' uncertainty from a span's ends, and no violation without a verdict.
In the two holes that I read, no message ordered the changes. In another story, a hole lay before the first witness, at the member's first event. Five handovers by message, four of them with a third change, all gave `skew`. One through a relay that never reported gave 4 ms of `clear`.
So pairs get no row, but they are less careful than counts. The promise now names the uncertainty of a span's ends, as the contract does.

## Changes that are as strict, or went with their machinery

- Stricter: the tests of relays, of a copy that is ahead of its home, of a fold across an upgrade, of bursts, and of `clear` spans within a violation.
- Gone with what they tested: leases, cues, closing measurements and full rules. The test of a short freeze was kept, and a cued sender's export is still compared with its live verdicts.
- The drain's test reads from a node that is still a member, and checks the same events. The queue's test of work in hand allows for the queue's limit in bytes.
- A test that compared two timings is a benchmark. So nothing in CI now notices work for each listed process in an idle entry.

## Three simulations that pass only on some schedules

Staggered checkpoints shifted the seeded schedules, and three tests failed. a0e0b3df moved the stagger to a default that the simulation does not use. That brought the old schedules back, and mended nothing. None of the three lost an entry.

| Test | On other schedules |
|---|---|
| `TestAReluctantMemberDoesNotWaitForOneThatCannotWin` | 11 waits in 200 seeds passed its 40 ms. Nine took up to 62 ms, and two took 135 and 153 ms, which is an election's timeout. So the quick handover does sometimes fail. |
| `TestACrashedAbsenteeSetsAsideWhatAnOverrideGaveUp` | By the log, the commit index had been saved, which the story means to avoid. The copy was then kept and named, as the docs say. It passes 60 seeds now. |
| `TestLeadersThatOftenStallCostAtMostOneElection` | Two elections, where it allows none. It passes 60 seeds now. |

They have since been [traced and mended](../decisions/tests-that-failed-by-chance.md#three-simulations-that-depended-on-their-schedule), and the simulation has the stagger again.

## A guess as one sign of skew: six stories

All six new answers stand (a8fe54b6). "With one sign, violations are still reported, and `clear` rests on bounds alone." I worked each out from its bounds.
No proof is false, and no violation lacks its verdict. But a violation's edge can now lie in `clear` time, by more than epsilon, where it was `skew`. "A span's ends are dated to within the clocks' uncertainty" allows that, and each is within its members' bounds.

| Story | Least overlap of a proof | Most of a violation in `clear` time | Widest bounds |
|---|---|---|---|
| A coarsely measured clock that steps to a wrong partner | 83 ms | 16 ms, and 8 ms if the clocks are 15 ms apart | 16 ms |
| A coarsely measured clock that is stepped right | 83 ms | 8 ms | 16 ms |
| A step that a coarse member cannot show | 60 ms | 23 ms | 40 ms |
| An open dispute that blames nobody | 60 ms | 28 ms | 40 ms |
| A clock that began wrong | No proof | None, since the channels never match | 8 ms |
| An overlap of a first moment with a last | Only `possible` | No `clear` span. It is dated 50 ms before it can have begun. | 80 ms |

The same commit takes back the referee's earlier date for a pair's first `uncertain` span, which is stricter.

## Two scripts, an election and a disk

| Change | Ruling |
|---|---|
| The absentee waits 150 ms before its fault (91426ce5) | As strict. The fault and the demands are the same, and the schedule that failed has its own test, which requires the entry to be kept. |
| Stalls that grow begin as the leader speaks (cae10478) | It stands, but is narrower. The silences are about as long as the longest before, and still no election is allowed. They now grow by an even 10 ms, so it no longer meets one that doubles. That costs an election by design, which the case "out of the blue" limits to one. |
| Remembering a broken link and a shorter log (cae10478) | Sound. It changes only when a member forgets its leader and asks for pre-votes, and no rule of voting. A link that breaks to a live leader, with another's pre-vote soon after, can cost an election but no entry. |
| Shard 0 ages 3 s before shard 1 is filled (6f47f1b3, 4ce61575) | As strict. No bound changed, and the wait makes true what the test assumed. [The docs now say](../../docs/storage.md) that age leaves out time with no leader. Nothing tests the order of steps that are under 3 s apart. |

## No merge undid a fix

The history has no merge commits. A script listed each commit that puts back a line of Go, of over 25 characters, which an earlier one had removed. It found six, of one line each.
All are deliberate, a0e0b3df among them. It would miss a fix that only added lines and was then dropped, but that fix's test would not.

## Not reached

- The tests that went with the old judge's packages, and the sixteen stories that were ported from them.
- Whether count-waits-for-refused is mended on real nodes, and whether the contract's sentence on archives covers nested splits.
- The cases that shared-process-never-refused and the false proofs by offsets are limits.
- Whether `mayDoubt` covers every doubt, now that a search stops at epsilon by it, and the followers' previews of verdicts. Those are changes of code that asked for a reader.
- The list of fields that no checkpoint saves, and whether `verify` still catches its planted bugs.
