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

Of 30,000 stories, 46 still fail, in ways that the old code does too:

| Stories | Failure | Without exemption |
|---|---|---|
| 20 | The change applies after its date. A process that was given up on returns during the hold, and the floor rises to the end of the time that is judged again for it. That is by 1 ns in some, and in most follows the expiry of its history. Try seeds 3549 and 3738. | All fail under the old hold too. |
| 24 | A pair's time is judged twice. In the one that was read, two gaps overlap by 1 ns. Try seed 3281. | So do 19 of 30,000 stories with no hold. |
| 2 | Seed 843 loses a violation with a member that has returned twice, and seed 10311 judges an `all` rule's time twice. | Both fail under the old hold too. |

`test/blackbox` ran twice for 40 s on three shards, with a build that exempts at once and draws each hold out to 1.5 s. One run kept every promise. The other had two findings, which seem to have other causes, but were not traced to the end:

- A late sender's interval was cited from its first event with bounds, after all nodes had been killed. Changing and unchanged rules reported it alike.
- A pair's member left at the very date of a change, during its partner's gap. The new version's empty last span was `clear`, since `follow` does not hand on the doubt.

A run of the ordinary build found two `clear` spans of 3 s. They end where a change was made across an outage, so they are probably a hold's catching up, which that check does not excuse.
