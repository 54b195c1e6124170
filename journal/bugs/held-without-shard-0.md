# A shard that was held for a change of rules judged nothing while shard 0 was away

A [hold](cut-off-shard-changes-late.md) ends only on shard 0's outcome. If shard 0 is lost in between, a rule that the change touches must wait, since nobody knows which version applies.
The others need not, and yet they did, which broke P3 for them. `TestAHeldShardJudgesTheRulesThatDoNotChange` showed it.

An independent test ran six real nodes with two shards, and froze shard 0's three for 5 s, from 2 to 12 ms after a change was sent. Shard 1 was left held in 4 rounds of 6, and logged that. Nothing was missed or wrong afterwards.
Freezing one of the three never did that, in 6 rounds. On three nodes, every shard has lost its quorum by then anyway.

| Option | Why not |
|---|---|
| Let the hold lapse | That is the wrong verdict that the hold prevents. |
| Let the held shards ask each other | It helps only if one has heard the outcome, and two shards have nobody to ask. |
| End the changing rules at the hold, and add them again out of history | A change that fails would resolve their alerts, and report their violations twice. |
| A floor for each rule, in the detector, its joins and the dates that shard 0 gives out | This was first thought necessary. It would change how every change is dated, for a rare fault. |
| Stop all as before, and after 2 s exempt the rules that do not change (chosen) | |

## The fix

A version has one date, and `SetRules` moves that past all that *any* predicate has decided. It then withdraws each predicate that starts later, and ends there each that has an end, so a pattern's member that came or went under a rule that ran on would be undone.

One floor is enough, if it is taken while every rule stands still. So a hold begins as before, and shard 0 dates the change as before. The hold also names the rules that the change has as they are. After 2 s of the log's ticks those judge on, and the others are treated like rules with no credit.
The change then takes the floor of the hold, and leaves every version of an exempt rule alone, as it already did a large group that it does not touch. An ordinary change comes within milliseconds, and never takes this path.

- **Two changes may be under way,** and either may win. Only what both leave alone is exempt. Once a rule has judged on, a further hold is refused until the first is settled, which takes a second if shard 0 is there.
- **An earlier change may still be withdrawn.** A rule that it alters at or after the floor is not exempt, though the newest version and the coming one agree on it.
- **Another version may come first,** to a shard that was left out before. If it alters an exempt rule, the exemption ends, and it applies late, as it would have.
- **Nothing expires in a hold,** since the rules to come may need any history.
- A change of epsilon or of another setting touches every rule, and stops all.

## How it was checked

`TestAChangeKeepsItsDateWhateverHappensInItsHold` puts each change of the members' stories into a hold, in which processes come, go and are given up on. It demands the stated date, and the usual audit. The same passed in 120 of the oracle's weathers, with restores.

It found that the old hold leaked. Saving a frame can raise a large group's quiet pair, which then passed over its calm time without waiting for a step, and so beyond the floor. The change applied late, in 2 stories of 1,000. A held pair no longer does that.

Of 30,000 stories, 46 still failed. Each kind has its own entry:

| Stories | Failure | With a hold that only stops judging |
|---|---|---|
| 20 | [The change applies after its date](return-delays-change.md), by 1 ns in 11, and by up to 6 s in 9 whose history had expired. | All fail too. |
| 23 | [Two verdicts overlap](spans-overlap.md), by up to 81 ms. | 17 stories do, and so do 19 with no hold. |
| 2 | [A violation is dated in a clear span](pair-outlives-its-rule.md). | None does. |
| 1 | [A possible violation is lost](restart-in-a-hold.md). | 2 stories do. |

`test/blackbox` ran twice for 40 s on three shards, with a build that exempts at once and draws each hold out to 1.5 s. One run kept every promise. The other had two findings, which [have other causes](#what-those-findings-were):

- A late sender's interval was cited from its first event with bounds, after all nodes had been killed. Changing and unchanged rules reported it alike.
- A pair's member left at the very date of a change, during its partner's gap. The new version's empty last span was `clear`, since `follow` does not hand on the doubt.

A run of the ordinary build found two `clear` spans of 3 s. They end where a change was made across an outage, so they are probably a hold's catching up, which that check does not excuse.

## An independent test

Six real nodes had two shards and 12 pairs. Shard 0's three were frozen for 6 s, from 2 to 12 ms after a change was sent, in 10 rounds. In three of them a node of shard 1 was also killed and restarted before the thaw.

- Shard 1 was left held in 7 rounds. The unchanged rule stood still for 1.98 to 2.08 s, and the changing one throughout.
- Over 18 versions, none of 9,972 violations was missed, wrong or repeated, and nothing was `uncertain`.
- All 3,360 violations of the changing rule broke the version of their `from`. The 84 that a change brought about were dated exactly at its stated time.

`test/blackbox -shards 3 -rate 300 -duration 45s` made 16 faults and 20 changes, on four cores that it shared. It broke one check, 9 times: a `clear` span was too long. The three that it printed lasted 2 to 3.3 s.
They cover the last 2 to 3 s of an outage, and no new version came at that time, so a hold is unlikely to be the cause. `inBacklog` excuses time that was 2 s old when its home shard saved it. This was younger then,
but leaders were still moving, and the shard that judged it probably had its copies later. The check could not see that.

## What those findings were

One was a fault of the judge, and two were faults of the checker. The last runs had [two more](#two-more-findings).

### A pair that ended in a gap ended as `clear` (fixed)

An empty last span repeats the doubt before it. A version that took over and ended at one label had no span to repeat, and `clear` is what resolves an alert. `follow` now hands on the last span's condition.
`TestAPredicateThatEndsInAGapEndsInDoubtWheneverItsRuleChanges` failed for a pair with the change at the leaving, and passed 1 ms to either side. An `all` rule passed at all three.

### The long spans were backlogs

Two more runs had 20 such spans, all of pairs in a large group. A build that logged each decision to let a span grow showed that in 19, the judge had both members' events to between 3.03 and 6.4 s past the span's start.
That is a backlog, which is promised one span. The other lasted 3.6 s and had no such line, which fits a quiet pair's round: that too is one span only past 3 s.
So the shard came to the events later than their homes saved them. Late copies, replay and the pair's turn were not told apart.

| Check | Result |
|---|---|
| Excuse any span in an outage | Not built. An outage lasts until all nodes are ready, which may be 10 s after verdicts have resumed. |
| Also require that the verdict before it was read 2 s after the span's start, and that the span ends within 2 s of that reading | It excused 27 spans and failed 2, whose verdicts before came after 1.7 and 1.9 s. The two limits disagreed: a judge that may come 2 s after that reading finds a backlog if the reading was 1 s late. |
| Work out one latest time of judging from that reading, and ask of it what `inBacklog` asks of the saving | It excused 6 and failed 1, whose verdict before had come ahead of the stall. Its events arrived up to 1.6 s after it was due, and a pair's turn takes up to 1 s more. |
| Let that time also be a second after the saving (chosen) | It applies only on several shards, and only to a span that falls due in an outage and ends within a second of it. |

The check is also stricter than it was: no backlog's span may be read before its first second is 2 s old. Before, any tower that was saved late excused every predicate.

### The interval was cut by a dispute

The first run's files were gone, but a later run had the same symptom. A good clock's interval opened in an outage, and was cited from its first event with bounds, 62 ms later. A published `skew` span ended at just that event.
Its partner had been 40 ms fast, had written to it, and had stepped back 1.2 s before. `check` on the two exports gave the same window and start. With the messages removed, the window ended at the step, and the interval was cited whole.

An early message does not say whose clock is wrong, and here only real bounds ended that doubt. So the interval reached into a window, and was cut as [documented](../../docs/verdicts.md#skew-windows).
`TestOnlyADisputeCutsAnIntervalOfAnOutageAtItsFirstBounds` has both cases.

The checker excused a later start only if the interval itself had received the message. I first added the case that the partner's last message was early, but in this run two timely ones had followed.
It now also accepts exactly a tower's first event with bounds after an outage, if a partner's clock was really ahead in that outage, and a `skew` span touches the step to that event.

### Two more findings

Of two runs with these checks, seed 1 kept every promise. Seed 2 had two findings, and the checks were left as they are:

- Three spans of 3.3 s fell due in the 0.8 s between two outages, and ended in the second. They were read over 5.5 s after their start, so they look like backlogs too.
- A changing rule reported a pair's violation a second time, at the very date of a change, and cited a good clock's interval from its next heartbeat, 10 ms after it opened. Both clocks had been right and measured for 1.4 s, and the time around was `clear`.
  The checker did not dispute the violation itself, but no window explains that start, and the unchanged rules cited the interval whole. The new version may have recalled an old dispute, whose window ended unpublished before its date.
  That run's events were then replayed into one detector 60 times, with that change, a restore, and a random share of the relays late by 50 ms to for ever. Each cited the interval whole. So it seems to need copies between shards.

An independent test traced both.

**The late start was a fault of the judge, and could hide a violation (fixed).** The partner had been 40 ms fast until 1.4 s before the change. A new pair seeks each side to its date, but a side whose events lag stays at its newest.
`recall` then held the other side's interval against that old, skewed clock, and raised its floor. The window lay before the pair's date, so nothing was published. No dispute or second shard is needed: late copies are only one way to lag.
`TestALaggingPartnersOldSkewHidesNothingAtAChangeOfRules` had an interval cited 50 ms late. One that closed just before the date lost its `possible` violation, under a `clear` span. A new rule had the same fault.
A pair that has not begun now seeks a lagging side on, as a parked one already did. Putting off only the floors was not built, since a storm's sweep could pass the moment at which they are due.
The original run was not replayed with the fix.

**The long spans were backlogs.** By that shard's order of verdicts, the pairs had a turn when it had reached 37.09 s, and it had come to 37.9 s just before the second outage. At their next turn it had reached 39.0 s, which is 3.3 s past their start.
The checker does not excuse a turn that an outage puts off like that, so it may report this again.

Two more runs, which shared five cores with `verify`, had three such spans of 2.5 to 3.3 s, all of quiet pairs in the large group. Two were on one shard, in an outage of 1.4 s.
The other had no outage: its sender had waited 1.5 s at a frozen node, and the pair's turn came 0.6 s later. So the turn is no matter of shards or outages.
`inBacklog` now counts it for any group of over 16. Such a span must still have been saved a second late, end within a second of that, and be read 3 s after its start.
A run with that check had one more span of the kind that stays unexcused. It fell due 0.3 s before all nodes were killed, and lasted 2.9 s.

### The checker counted a turn in real time (fixed)

Two runs of `-seed 3 -duration 60s -rate 500` had one such span each. Both were of past time, and the checker was wrong.

| Span | Cause | The check now |
|---|---|---|
| `clear`, 3.28 s | It fell due 0.15 s before the quorum was lost for 1.36 s. Rounds go by the log's time, which stood still, so at its turn it had been due for 2.3 s. | A turn is a second in which the cluster acknowledges events. Any pause of 200 ms in all acknowledgements puts it off by that pause. |
| `skew`, 2.03 s | The checker had come to allow no turn to a pair that stays skewed. A replay of the log showed that pair running three times, 1.02 and 1.04 s apart. Only a match wakes a large group's pair sooner. | Every pair of a large group has that turn again. |

We first guessed that the second came from a skip within a skew window, or from held frames. Excusing the whole of a fault's time was not built, since that may be seconds longer than the pause.
With the first change, `-seed 4 -shards 3 -duration 60s -rate 300` kept every promise. With both, seed 3 had no such span, but showed [a short clear span in a violation](clear-between-crossed-changes.md).
