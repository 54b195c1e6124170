# Holes between violations

## The problem

Three known issues, and about 12 in 160,000 tight stories, had `clear` for under epsilon where the condition never lapsed, or a state was never known.
Each published `clear` up to a label, though the change there may have come before one with an earlier label.

The judge had two special cases for this. A pair noted a refuted candidate whose neighbours both matched. A group noted a choice that the labels made and the tests refuted, and chained such choices.
Both needed the labels to satisfy the rule in the hole. In a handover they do not. Seed 4004198 had a third shape: the witness before the hole covered no time, so the chain never began.

## What bounds a hole

If a condition holds without a break, each true witness begins before the one before it ends. Labels misplace two events by at most the reach, and the search reports a witness at each start that needs one.
So the verdicts of an unbroken violation are never over a reach apart. Only a hole of that length needs a question, and the timeline already stays a reach behind.

## Options

| Option | Outcome |
|---|---|
| Doubt a reach after every violation | Not built. Each violation would end in an `uncertain` span. |
| Doubt every hole within the reach | Not built. Reports take such a span to continue the violation, so a break that a message shows would be lost. |
| Doubt up to the latest label that the closing event has heard of | Not built. Most stamps have no time, and it misses holes that no message shows. |
| **Ask the court whether the condition surely lapsed** | Chosen. A count already had that test for [its stretches](../bugs/count-bridges-a-break.md). |

`Line.bridge` asks before a violation, a doubt or a change of members that follows a violation within the reach. It replaces both special cases.

- **A count or sum** has lapsed if the spells that began before the label cannot have lasted until the first rise after it. The violation may wait for that rise to be saved, which takes a reach of the other members' time.
- **A plain `all` rule** has lapsed if any member failed it in the hole, whenever that truly was.
- **A pair** keeps the stricter rule that the evidence must show that there was no lapse. I first doubted the hole whenever a possible order had none. That put `uncertain` between the `possible` verdicts that trail most violations on unmeasured clocks, and the oracle called it needless by its third seed.
  So a pair's hole of under a reach is still `clear` if nothing orders the changes, or if the first violation after it comes from a third change. "A span's ends are dated to within the clocks' uncertainty."

The tight stories' checker no longer asks what the labels say. No `clear` span, however short, may lie further than the clocks' uncertainty inside a true violation.

A pair's lapse was also taken from two states that a message keeps apart, where several of one member's changes came before one of the other's (`group-ends`, seed 55). Such states are now passed over.

A wrong turn: I first let an error count as no lapse of a plain `all` rule. A stretch then went on through it (`errors`, seed 368).

### A pair's hole that the evidence closes

That left two suspicions: a third change, and a relay that is missing. Both were true.
`TestAPairThatMessagesKeepViolatedIsNeverClear` gives each state the list of the partner's that messages do not keep apart from it, so that the rule is violated under every timing. 2 of 200 stories had a `clear` span, and 18 of 200 whose relay was late.

A hole is now `clear` only if two states near it fail the condition, and may have met. That is asked only if the witness also holds with one of its states' predecessors, which an equality almost never does. 5,000 stories then had none.

| Tried | Outcome |
|---|---|
| Only the states of the hole itself, in place of the old rule | The oracle called many doubts needless: the real lapse lay just outside. |
| Those and the ones just before | A lapse of 8 ms earlier cleared a hole, and some doubts were still needless. |
| **The old rule, and then eight states on each side, within a reach and an epsilon** | Chosen. It may wait that long for the members' next events. |

The oracle knew only the old rule's doubts, and called one of the new ones needless. It now also allows a short one for all of which the condition truly held, by one member's clock.
A hole that no evidence orders is still `clear`. It is shorter than the uncertainty of its own ends.

## Gaps

The other two were gaps that were not widened.

- A member that returned filled its place in `size` at its label. It now does so a reach later.
- The doubt of a silent or missing member ended a reach after the others ceased to suffice. But the reach comes from the clocks in view, and that member's is not. Such a doubt now lasts two epsilons.
  Raising the reach itself would have been one line, but a large count would then search 10 ms back, in place of 0.2, for as long as any member is silent.

## Fresh seeds

With that checker, and one that demands a small count's proofs, 200,000 fresh tight stories had 11 faults. Each run was on the code of its hour.

| Seeds | Fault | Now |
|---|---|---|
| 60060416 | A stretch went on through two changes of members, and the name between them was `clear` | That time is doubted at each change. |
| 80013062, 80032283 | A hole ended at a `gap`, and not at a violation | A doubt is bridged too. |
| 60056214 | Under `for`, a last member's state that began at its leaving's label was found only if it lay in the same page | It is always found. |
| 60004688, 60021952, 60029506 | A proof counted a witness's length from when it was cited, and not from when its spells began | From the latter, within its stretch |
| 80025657, 80092275 | A `possible` stretch of the members before a joiner, though the joiner left it no room | Such a witness begins no stretch. |
| 60074829, 60088501 | Bounds that allow skew hid a violation after a listed member had ended, where no span is published | The checker allows it: that time has no verdict at all. |

102,000 plays of bad clocks and 100,000 plays had none.
