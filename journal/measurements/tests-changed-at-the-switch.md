# A second reading of the tests that changed with the judge

Moving clusters to the new judge changed over 260 files of tests and checkers. A reader who wrote none of them went through the diff from 57c6d903 to 37673519.
Each change is **as strict** as before, **withdrawn** by a sentence of the contract's section 12, or an **excuse**. A doubtful one was put back and run.

Most were sound. The faults lay in what had gone: a seed, a deleted test, the size of a sample.

## What it found

| Found by | Fault | Now |
|---|---|---|
| 100 weathers in place of 4, which had been 20 | **Violations in `clear` time, on good clocks,** in 3 of 100 fair days | Fixed |
| A seed that had been dropped | [A proof where bounds show skew](../bugs/slew-hides-skew.md) | A known issue |
| Putting a test's timing back | [A late restart's violations are dated late](../bugs/late-restart-dated-late.md) | A known issue |
| Playing 36 seeds of deleted tests, of which 35 pass | [A return ends a gap early](../bugs/return-ends-gap-early.md) | A known issue |

**The first** needed an `all` rule over a pattern, `for`, and expiry. The group's first member had a candidate that waited 5 s, and the whole group's were queued behind it.
`Needs` kept the history only of those that the line's predicate named, which was still that one member. The others' expired, and 3 s with 25 stretches became `clear`.
It now keeps every member's. See `TestExpiryClearsNoStretchThatIsQueuedBehindAChangeOfMembers`. I first blamed the restart that all three stories have, and `Pending`. Printing each line's status at each expiry showed it.

## The checkers

| Where | Change | Finding |
|---|---|---|
| `verify` | `lacksBounds`: a late frame or a drag may leave `skew` | Withdrawn: "Time that a late frame leaves in doubt is `clear` only by its bounds". Such `skew` no longer excuses a missed violation, which is stricter. |
| | Gaps at a change or around an unreachable member; longer `skew` under `for`; no `checkSkew` for counts | Only for the new rules. They excuse doubt, and never a proof or a `clear`. |
| | The new checks of counts and stretches | Three blind spots. A late violation that cites an unknown interval passes as forgotten. A `clear` over a violation shorter than twice the slack passes. So does a false proof of a stretch that has a long one within the slack. |
| | `skip-fsync.patch` is now caught as P3, not P1 | Only `acknowledge-one-copy.patch` now shows that lost events are noticed. |
| `oracle` | One sign of skew hides no violation; `namesNobody`; a dragged clock need not prove | Withdrawn: "With one sign, violations are still reported", "no chain of messages is searched", "Only measured bounds can clear such a bystander". True violations under shown skew are now checked too. |
| | Any missed violation passed while the cluster's time was wrong and bounds wide or absent | **An excuse.** It must now lie in `uncertain` time, and does. |
| | Two tests bounded the start of a `clear` span after a clock failed, and no longer its end | **An excuse.** They bound its end again, and pass. |
| | `TestGivingUpOnAProcessClearsNoViolation` was deleted | **An excuse,** since no other test let the wait for a return run out. Ported, and it passes. |
| | An exposure by bounds ends once those are wide | Withdrawn: "`clear` rests on bounds alone". The clocks' own worlds hold such time to true time. |
| | An `all` rule is `clear` for four epsilons past an end; any change may explain a crossing | Looser, but violations in `clear` time are checked apart from these. |
| | A sum cites no spare term; `too short` is no longer filtered out | Stricter |
| | The world of false offsets is gone | Withdrawn, [at a price](../bugs/long-chain-spares-offset.md). The other faulty worlds moved to `core/clock`, but for `offside-busy` and `change-midway-dragged`. |
| | `offside`, seed 49: a fifth early sender's pair has a true `possible`, not `skew` | Beyond the default sample. It may fail a run of all seeds. |
| | Deleted with no heir: the audit's own test that a false offset excuses no earlier span, and `TestShardsChangeNoViolation` | Not restored. The node's tests compare shards only on good clocks. |
| `truetime` | The old judge's branches are gone; a count must report every good clock's violation | As strict, or stricter. A hidden bad clock's violations in a count may still be `clear`, as before. |
| `blackbox` | The cluster gets the allowances that `check` had | Withdrawn by the sentences on late frames and late verdicts |
| | `outwaited`: `possible` where a proof was due, after 5 s | The promises allow it for a late relay. It accepts any tower's lateness, which is too wide, but excuses no wrong answer. |
| | `savedAtOnce`; a witness again after any proof | Only the lengths of spans, and repeats of `possible` |

## The other tests

| Tests | Finding |
|---|---|
| Resends from before a seal are refused: late stretches, upgrade gaps, `409_after_a_part` | Withdrawn: "may be refused instead, before it is acknowledged". Each checks the refusal. |
| Each shard's own time for a change; the tests of holds | Withdrawn: "A change of rules applies in each shard from the stated time, or from what that shard has already judged" |
| Exports, histories and the page's slow clocks; doubt across an upgrade or before a range | Withdrawn: "That is never guessed", and "Nothing is remembered for a pair" |
| Widened gaps, last spans, a contest's name | Withdrawn: "A `gap` is widened", and "The rest of such a name is not fixed" |
| The oracle's test of handovers let no time pass in a restart | **An excuse.** Put back. Its 12 seeds pass, and 3 of 200 meet the late date. |
| A restore across nested splits, a copy ahead of its home or from expired time, a fold across the seam: a `gap` in place of violations | Nothing is `clear`, but **no sentence withdraws them.** "Whatever is saved is judged", and these events were saved. The sentence on archives allows only a refusal. |
| Two upgraded nodes now wait for the old one | No sentence withdraws it. It is the known issue [shard-waits-for-old-node](../bugs/shard-waits-for-old-node.md), which has grown. |
| `late_closes` freezes for 900 ms, not 25; stories run on past a second; waits are longer; the relay's bounds moved | The same stories, on other data |
| Pinned to the old judge: hearsay, questions, recall, holds, the shelf | Its own machinery |
| `TestNoVerdictComesBehindAFrontier` skips one check for lingering groups, at a seed that was not traced | **An excuse,** by its author's account. Not put back. |

## The known issues that were ended

Of the 34 rows that were removed by 37673519, each has a test on the new judge, outside the packages that are to go, and those tests passed. Four differ from their stories:

- long-chain-spares-offset's expects the false proof. It is withdrawn, and no limit.
- late-stretch-cut-short's and late-archive-loses-events' expect a refusal.
- narrow-proof-spoiled's passes, but its exact twin now allows 16 of 500 proofs to be missed: "a chain of proven witnesses".

The promises named five tests that were gone or about to go. They now name living ones.

The history has no merges. Ten hunks undo an earlier one exactly, each in a later commit on the same subject. One commit said that it ended the issue of large topologies and had lost that change, which came again later.

## Three later changes

Another reader, who wrote none of them, read these.

| Change | Finding |
|---|---|
| The oracle's `joinsViolations` | It excuses under epsilon of `skew` between two violations of an `all` rule, and no proof or `clear`. |
| The simulated towers are audited as `Doubting`, and resume from a cursor | The same audit as the node's and the shard's tests have |
| `late_closes` sends the closes after the rest is saved | **It drops a case.** Sent at once to a slow node, that history gave 19,707 verdicts where `check` gives 1,290, probably since the group was still small. None was shown to be wrong. |

## A stretch's ends while senders are slow

`TestDelayIsNotSkew` once found `clear`, on basis `declared`, for the first 28 ms of a stretch of 200, while senders' frames took 50 ms. That the stretch had its verdict is inferred from the span's end.
The contract says: "A span's ends are dated to within the clocks' uncertainty, and a violation always has its own verdict." The check of pairs allows such a span 250 ms, and the new one of stretches allowed 10.
It now allows as long as a member waited for an acknowledgement, if the stretch has its own verdict. A second reader agreed that the check was wrong, since a label can be out by the width of its bounds.
They also found that my first change let two `clear` spans hide a whole stretch, and asked for that condition and its test. The run's data were not kept, so its bounds were not seen.

## Not read

The scenarios' transcripts, but for `clocks/known.txt` and `differences/pairs.txt`. The new tests, such as `inherit_test.go` with its allowances, and `truetime.Tight`. The ferry's `ahead_test.go` and `old_` tests, `explain`'s `true_time_test.go`,
the planted patches, the deleted `rejudge_test.go`, and most of what landed after 37673519. `verify` and the black-box check were read, and not run.
