# One record of a group's published witnesses

**The problem.** A count's main pass, its late passes and the late lines of each can find the same witness. To report it once, the rule kept 64 "seams": witnesses that one of seven tests took to be likely to come again.
A design review ran the oracle with no excuse for late names, and found 112 repeats in 1,300 runs. After two rounds of further tests, 1 to 3 in 40 seeds still had one in half of the worlds.

| Option | Outcome |
|---|---|
| Another test for each way | That was the history of `seams.go`. Five ways were still [open](../bugs/late-member-repeats.md). |
| Keep each witness until one of its spells has ended before all time that can be judged again | Not built. It is exact, but needs every cited spell, which is thousands for a large group, and reads pages back to prune. |
| **Record every witness by a hash, and choose only what to forget** | Chosen. |

The record keeps the newest 64 witnesses, 64 more that are late, and 64 more that cite a member, and began in time of its own that has yet to be judged again. Only those can come back, so a storm during its silence, [or after it](../bugs/flood-hides-owed-witness.md), pushes out nothing that matters.
Every verdict of every pass goes through it. One whose witness is there, and no less certain, becomes an extension.

Pairs need no record: each window is searched once, and a rule that changes ends its predicates. The handover's fence keeps its own, since it must be built from verdicts that an earlier release saved.

**What stays.** An extension under the rule's own name is still shown, with its `message`. A reader that takes the newest verdict for the predicate's state would otherwise keep a `gap` while the violation stands.
Totals, reports, metrics and alerts count it as time only. To hide it was weighed and not done, for that reader's sake. A script that ignores `message` still sees 1 of 130 witnesses twice.

**Tests.** `TestNothingIsRepeatedOrLeftInDoubtUnderAnyName` is the review's stricter check. It passed 240 seeds in each of its worlds.
