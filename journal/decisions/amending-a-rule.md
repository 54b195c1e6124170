# A change of members amends a rule in place

**The problem.** An independent test of the rules found that adding an edge or widening a pattern could put a violation in `clear` time, leave one that never ended, or report it twice.
[The bugs](../bugs/change-disturbs-others.md) had one cause. Only a change of listed names or of edges kept a rule's kernel. Any other began the rule anew, and four functions then guessed which predicates
went on: whether the next version *might* have them, whether the last one had, whether a witness was reported, and which stretches to hand over. Each guess was wrong somewhere.

| Option | Outcome |
|---|---|
| Make the guesses exact | Not built. The next version's members are not known when the last one must end: a pattern's newcomer may report a minute later. |
| Hand every line's state to the next version | Not built. Witnesses, tips and held candidates name seats and spells of the old kernel. |
| **Keep the kernel while the condition stays, and end every predicate when it does not** | Chosen. Nothing passes between versions, so the guesses are gone, with `Carried`, `wasReported` and `Heir`. |

## How it works

- **Each member has a history of how the rule names it:** not at all, by a pattern or by name, and in which roles. Its absences follow from that and from whether the process runs (`kernel.Member.Follow`).
  A leaving may be heard of after a later change, which is why patterns could not be amended before. So each leaving or return sets the absences anew from its own label.
- **The rule keeps the dates of its patterns,** for a process that first reports after a change. One that was taken out stays until its time has expired, so no events are refused after a minute, as they were.
- **A count keeps the dates of its `size`,** and no window spans two. No event dates a joining by a change of rules, so it blurs no proof.
- **A pair's roles are periods,** as an edge's values were. A sweep shows a member once for each set of roles, so a quiet pair may have a needless `ended` there.
- **Classes depend on the greatest value of an edge.** They cover the old and the new topology until the old one's time is searched, and the pages in memory are classified again when that value changes.
- **A member keeps its place in the order of names.** The index by time compares sorted names too, since a judge that takes over goes by the newest list.

## What it costs

- A changed condition or epsilon gives each predicate an `ended` span, often an empty one. An alert does not resolve, since the violation is reported again within `--alert-hold`.
- A plain `all` rule used to start its next version beside the old one if a dead member was dropped. It now goes on without that member after 5 s, as a count does. That time is a `gap` where the rest match, and late events give late verdicts.
  The first form of this lost the rest's violation if the dropped member turned out to have left. A transcript caught it, and the rule now notes the time that it lacked a member.
- Members that a pattern no longer names keep their seats until their time expires, as dropped names did. Their pairs are not searched.
- Checkpoints have the namings, some 4 bytes for each member.

## Tests

`TestAChangeOfTheRulesDisturbsOnlyWhatItTouches` draws six processes that join, stall and leave, and up to ten versions of one rule: pairs, two groups, edges with values, `all`, a count or a sum, with and without `for`, as small and large groups, on one judge and three.
Each predicate is held to true time by its own members and terms, so no second run is needed to compare with. Before the change, 174 of 240 seeds failed, 55 of them by more than the order of names.

**A wrong guess.** A stretch that an edge's new value cuts short was `clear`, so it now goes on into the next period. The first form then measured it by its states, which outlast the period, and called 28 ms `possible` under a `for` of 1.5 s.

**What the first form broke.** CI's larger sample of seeds, and 3,000 more stories, found four faults:

- An amended rule could come to have the members of a stalled earlier version, which then published out of order. Whether such a verdict is late was one more guess. It now goes by the members for which a successor has published.
- A member that left and was then dropped had one absence, of the first kind, so its next run could be matched for half a second. The absence now has the date of the change.
- A member that left after the date, but before the rule took the change up, was dated at the change.
- In a large group, a late witness could outlast a change of members that kept the group's name.

An independent test then found a fifth. A listed process closed during a violation, and the list became a pattern. The pair gets no last span until that process returns or is given up on, so alerts go by its wait in the status.
The status took the pair for over, since no later version had it, and the alert fired on. It is shown again (`TestAnEndedMemberThatOnlyAPatternNamesNowIsShownAsAwaited`).
