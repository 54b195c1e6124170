# `for` as a stage of the timeline

## The problem

The old judge's [tracker](conditions-that-last.md) had about 3,000 lines, and one way for pairs and another for groups. It sought a proof under every timing, and swept members' weights itself.
The contract now asks only that a chain of proven witnesses be a proof. The new stage has about 1,000 lines, sees only witnesses and doubts, and serves every kind of rule.

## How it works

It keeps each stretch's start, and the *tips*: witnesses that a later one may still follow. A start is a few events with their clocks, so history may expire under a `for` of days.
What is found behind an undecided stretch waits in a list of bounded length.

| Question | Answer |
|---|---|
| May a witness continue a tip? | Each member has the same spell or the next, and no test refutes that the new began before the old ended. A count's witnesses join unless [the whole group shows a break](../bugs/count-bridges-a-break.md), since another member may have stood in. |
| Does it surely? | The trial proves that. Then the time from the chain's first start to its last end is covered. |
| Is it `proven`? | Every member has an event over D and drift after the chain's start, by the worst case of the clocks. |
| Is it `possible`? | It lasted D by labels, or by the best case of the clocks. |
| Is it `uncertain`? | It is shorter, but not together with the doubts that adjoin it. A trace's open end, a change of the rule, and a gap at an incarnation's first or last event count as long enough. |

## Options

| Option | Outcome |
|---|---|
| Join witnesses that are near in time | Wrong, as the old tracker's first version was: a state that is false for 0.1 ms surely breaks a stretch. |
| Require each witness of a chain to be proven | If both sides change another field each millisecond, none ever is, and a standing fault is only `possible`. It is not needed either: sure links alone cover the time. |
| Merge each process's equal states first | "Equal for what?" stopped the old design. The answer here is the fields that the rule reads, and it is asked only when two witnesses are compared. Without it the oracle missed a proof in 1 of about 1,200 stories, whose states seldom repeat. |
| Measure by labels and the window's reach | Simple, but a reach depends on the batches. Counts did it, since members that no witness cites may begin or end their stretches, and batching then chose between `possible` and `clear`. They now take the reach of the clocks at the two ends. |

## What the tests found

The oracle audits 30 worlds against true time. Another test judges each story one event at a time and in other batches and orders, and compares.

| Wrong guess | Seen as | Now |
|---|---|---|
| A process's own clock measures its own interval exactly | **A false proof** in a history: a clock that wandered within epsilon read 11.05 ms for 8.9 | Epsilon counts between two events of one process too. |
| The best case can be capped by labels and reach | Batching changed `possible` in 6 of 30 worlds, in up to 3 of 40 stories | A pair's tip is weighed once, when nothing can follow it, and by its own clocks. |
| One allowance can stand for other witnesses that may have begun first | It counted epsilon twice, and was "too short" in 8 worlds at 150 seeds | Up to eight starts are kept. |
| A proven stretch need not wait for a link | A relay that came later parted two stretches that had been joined | It waits, unless only the link's proof is missing. |
| Any later event may prove the length | One beyond a skew was saved in one order and not in another | Only events up to the first after the stretch's end are tried. |
| Offsets that prove nothing now never will | `possible` and a late proof in one order, `proven` in another | Only a clock that nothing measures skips the wait. |
| An empty span can carry `Held` at a trace's end | It was out of order after a violation past that end | Only a version's end has one. |
| A group needs only its four longest tips | **A true stretch was `clear`** in 1 of about 18,000 stories: four short ones pushed it out before it was weighed | A tip is weighed as it goes, and a stretch's last one stays. |
| Two stretches that a witness joins can stay two | One true stretch had two verdicts, in 1 of about 7,500 | The later is absorbed, unless it is proven or published. |
| Comparing two witnesses shows whether `all` held between them | **False proofs** over a pattern, in 4 of 929 traces from a separate simulator. A member that joins or leaves while it fails the condition is missing from one of the two. | Across a change of members, they are joined only if no label lies between them. |
| Every stretch ends at a trace's limit | **A true stretch was `clear`** in 2 of those: a count goes on past its first member's end, but was cut if a window ended just there | A count's stretch goes on too. |

The oracle at first asked for no proof and no tight length wherever any clock was bad or slow, nor of any proven verdict. It now excuses only the proofs of a predicate whose own member was dragged, and allows for the bounds' real width.
It called a `possible` "too short" in 2 of about 18,000 further stories, and both were its own fault. In `unsteady` with seed 1523 its chain did not look across states that are alike.
In `everything` with seed 1405 the stretch is long enough only through a witness that depends on a relay which was never saved.

A start of long ago may share no reference with today's clocks, as after a node's restart. So each second the chain banks what it has proven at a newer event, and falls back on that. It loses nothing while the start still serves.

## What the benchmark found

`bench --rule lasting` gave one `proven` that did not last and one miss, in one run of three. With `--towers 200 --channels 16`, the first run had one and five in 210,000 verdicts.

The wrong verdict and a miss were of one pair at one moment. A pair's witness could continue a tip while one of its spells was the one *before* the tip's. Witnesses come in order, so its other spell was then newer, and no timing has both.
Where two towers matched on two channels within the clocks' bounds, a brief match was thus joined to a true stretch that it could not have begun. The proof was sound, but the verdict had the brief one's date and intervals, and the true one had none.
The referee was right. Such a link is now refuted. Four runs with 8 or 16 channels then had no fault in 1.4 million verdicts.
With 60 towers on 3 channels none of 900,000 was wrong, but the nodes fell over 10 s behind, on a busy machine.
One of the oracle's stories had needed that link: a near miss that lacked a relay became a stretch of its own, and its doubt seemed to end the proven one around it. Such a doubt is not published.

Its p99 was also 160 ms, against the old judge's 45. The guess was a wait for a proof. In fact a line with a long, unproven stretch counted as waiting, and a waiting line ran only for a finding or a new second.
So the verdict came with the pair's *next* collision. Now any window runs a line that has a stretch or a fold, unless a candidate holds it up.

| 60 towers, alternating on a busy machine | p99, ms | Worst, ms |
|---|---|---|
| Before | 186, 183, 173 | 519, 575, 394 |
| After | 267, 73, 42 | 296, 93, 60 |

The 267 looks like one stall of the machine, but that was not shown.

## Four risks that were found by reading

Each got a test first. Three were real.

| Risk | Outcome |
|---|---|
| A `possible` verdict within a proven stretch | Real, under a `for` shorter than the bounds. Readers then took the short one to stand for the rest of the long one. It now goes under `RULE/via/within`. To drop it would lose a stretch that may have been the true one, and to report the long one again would count it twice. A proven one keeps the name, since it may be published before its end is known. To ask that the other outlast it by two epsilons made the name depend on the batches. |
| A group's fold hides a long violation | Real. A pair's is tried again for its own verdict. A group's cannot be, so the line keeps its verdict while it may last. |
| A pair of a group is revisited only at the sweep | Not real. Its open spells meet in each window. |
| A count's stretch that offsets prove stays `possible` | Real, though the record that showed it is lost. A witness took on the oldest chain that it surely continued, even if that began on a clock which nothing relates to its own. It now takes the chain that proves the most. The tight stories now demand such proofs. |

## Cost

`BenchmarkTowers` on one core, in ns an event. Three runs of each, not alternating, under a load average of about 50, so trust only large differences.

| Load | Old | New |
|---|---|---|
| `tidewell`, with no `for` | 462, 525, 601 | 250, 280, 306 |
| `lasting`: half the violations last | 467, 574, 662 | 705, 743, 790 |
| `fleeting`: none does | 419, 433, 507 | 503, 521, 718 |
| `all-lasting` | 555, 626, 697 | 160, 179, 245 |

So pairs are slower than they were. Joining takes 22% of the steps, over half of that in copying, since each witness's citation and start are copied in case it lasts. Copying them only when a stretch outlives its step has not been tried.
On `lasting` the new judge reports 25,132 stretches and the old 24,898. The difference has not been examined.

## Limits

- Messages never prove a length, so a live sender with no bounds or offset is only `possible`, at once. Under `for: 0s` they do prove.
- Drift counts even for offsets, so with the default a `for` of over 83 minutes is `possible` first, and is proven under `RULE/via/proof`.
- A stretch whose every witness lacks a relay is `uncertain`. If the relay comes, it is `possible` at best.
