# A shard that was held for a change of rules judged nothing while shard 0 was away

A [hold](bug-cut-off-shard-changes-late.md) ends only on shard 0's outcome. If shard 0 is lost in between, a rule that the change touches must wait, since nobody knows which version applies.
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
| 20 | [The change applies after its date](bug-return-delays-change.md), by 1 ns in 11, and by up to 6 s in 9 whose history had expired. | All fail too. |
| 23 | [Two verdicts overlap](bug-spans-overlap.md), by up to 81 ms. | 17 stories do, and so do 19 with no hold. |
| 2 | [A violation is dated in a clear span](bug-pair-outlives-its-rule.md). | None does. |
| 1 | [A possible violation is lost](bug-restart-in-a-hold.md). | 2 stories do. |

`test/blackbox` ran twice for 40 s on three shards, with a build that exempts at once and draws each hold out to 1.5 s. One run kept every promise. The other had two findings, which seem to have other causes, but were not traced to the end:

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
but leaders were still moving, and the shard that judged it probably had its copies later. The check cannot see that, and was left as it is.
