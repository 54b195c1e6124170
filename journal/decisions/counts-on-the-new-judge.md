# `all` rules, counts and sums on the new judge

The prototype judged listed groups only. Its search was quadratic in the members, so an `all` rule over 600 that nearly holds did not finish in 60 s.
It gave each late member a pass of its own over the whole group, and a sum cited its first members. The code is `internal/judge/core/counts`.

## Members

| Question | Options | Choice |
|---|---|---|
| A predicate for each set of members | A timeline for each would cut every stretch at a change, so a count under churn and `for` would never be violated. | One timeline, which is renamed. Above 64 members a name lasts a second, and has those about to join. |
| When to go on without a member | After 5 s of silence: a member that trickles then holds the others for ever. At the foremost label of 5 s ago: one clock that leaps makes all the rest late. | A member is late when it has lost 5 s against real time. Until it is 5 s behind the front, each label still waits 5 s for it. Without that, members that fell silent together made a 10 s `gap`. One whose clock was an hour slow lost nothing against real time, and held the others up for good. So over 5 s behind the foremost members, it must gain at four times real time. Those are enough to violate the count, or else half, and at least two of three. |
| Late events | A pass for each member reads the group 200 times when 200 return. | Debts gather for 1 s, and one pass pays all that lie ahead of it. A witness is new if none can be made without a debtor. |
| A joining or leaving that is dated wrongly | An earlier judge left out one member after another, which took over two minutes for a crowd of 400. My first version trusted the labels, which put a true violation in `clear` time. | One more search, without all who may have joined later, and [one for the last to leave](../bugs/last-member-misses-violation.md). |
| Seats of leavers and of a backlog's joiners | Each step went over all: 14 s for a trace of 22,000 members, 200 at a time. | A cache of the seats near the front: 2.0 s. |

## The search

A sieve bounds the total by each member's heaviest spell within the reach. Its parts add up, so shards could each send theirs.
A plain `all` rule first has Garg and Waldecker's cut, which is valid for any part of a group. Neither tests two intervals.
Up to 64 members the search tests pairs. Above that, each end is compared with the extremes of the starts, and one walk serves all.

Figures are CPU ns an event on one core, decoding included, from `BenchmarkTowers` of packages `detect` and `core`. The machine had a load average of about 50,
and runs of one build differed by up to 30%. Each change below was timed in one or two runs, on the loads that it was meant for.

| Change | Load | Before | After |
|---|---|---|---|
| The cut, and tests of whole sets | `all-nearly` | Over 60 s | 399 |
| Try an anchor on a copy of the cut first, and fold | `all-murky` | Over 25 s | 700 |
| Follow the cut's newest move first | `all-murky` | 628, 772 | 430, 359 |
| Deal the steps into buckets before sorting | `sum-below` | 563 | 279 |
| Fold, by the intervals cited in each 100 ms | `count-far`, `sum-far` | 2,753, over 25 s | 2,022, 4,251 |
| Fold by a leaky bucket instead | The same | 2,022, 4,251 | 492, 1,128 |
| Drop what fails against the anchor, with no flow | `sum-sparse` | 1,804, 1,650 | 1,244, 1,428 |

The first way to fold kept losing its storm, and also folded `all-nearly`, which has 93 witnesses a second. A fold stands for candidates that were not searched, so it is never marked unlikely.

Both judges, in three alternating runs each:

| Load | Old | New |
|---|---|---|
| `all-seldom` | 451, 382, 472 | 191, 183, 208 |
| `all-nearly` | 595, 511, 649 | 430, 362, 437 |
| `all-murky` | 675, 654, 726 | 457, 350, 353 |
| `all-lasting` | 845, 905, 797 | 230, 228, 268 |
| `count-near` | 853, 812, 757 | 207, 215, 199 |
| `count-far` | 794, 708, 814 | 439, 418, 416 |
| `count-sparse` | 992, 740, 879 | 496, 502, 491 |
| `count-majority` | 10,039, 10,722, 9,994 | 11,181, 10,151, 10,602 |
| `sum-far` | 1,200, 1,167, 1,054 | 892, 1,097, 823 |
| `sum-sparse` | 1,286, 1,150, 1,239 | 1,455, 1,348, 1,486 |
| `sum-total` | 27,970, 19,900, 21,557 | 18,294, 14,246, 16,188 |

So `sum-sparse` is still about a sixth slower, mostly in walks, and `count-majority` about the same. `all-nearly` held 167 MiB against 132, and `sum-total` 26 against 17.

`sum-below` did not finish in 25 s on the old judge. Where the new one folds, it gives two to nine times as many verdicts, since a fold ends with its window.

## Under `for`

A witness for each change costs the group's size each time, and no chain of short states is proven. So a witness of a count is made of runs of satisfying spells.
One witness cannot both link up with the one before and have the narrowest clocks. A small group therefore offers a spare one, and [an heir](../bugs/narrow-stretch-unproven.md#the-fix) to one that has ended, which ends [narrow-proof-spoiled](../bugs/narrow-proof-spoiled.md) for any number of ends.

## What true time found

The oracle had passed each of these. It found one more, in 1 of 3,750 fresh executions: an offset wider than epsilon disagreed with itself, so its interval was dropped and a true violation was `clear`.

| Fault | Cause |
|---|---|
| A long stretch was `clear` | Spare witnesses pushed the covering one out of the timeline's four. |
| A late stretch was never reported | A witness that the main pass had went on into the late member's time, and so was never new. |
| A late witness was lost | A leaver's seat was released while another member was still silent. |
| Separate stretches were joined | A seal, or one clock that was 400 ms out, widened the reach of all to 500 ms. |
| A measured member's violation was only `skew` | A drag counted against it more than having no bounds did against another. |
| A group's last verdicts never came | Its last leaving came late, behind the front, and no window followed. |
| A proof was lost beside an unmeasured member | Having no bounds passed for having the narrowest. |

## Prices, and tests whose answers changed

- A sum first kept the term that dates its verdict, even if the rest sufficed: 75 of 1,000 tight stories had one. To know that no witness needs it is a problem of subset sums, which is now searched, largest terms first, for 4,096 steps. If that does not settle it, the moment is `uncertain`. The oracle demands no witness that has a spare term ("no more of them than it needs").
- Where a witness ends, the labels still make the total, and messages refute every witness of that time, it was `clear` for some microseconds: hundreds of times in a run of `verify`. It is now `uncertain`, as on the old judge. So is the like time at a violation's true end, since to tell the two apart would need a wait.
- A reader takes a violation to last until the next verdict. So a `possible` witness is reported again when a short proof within it ends, and the oracle forbids only a repeat with nothing between.
- The oracle allows for widened gaps ("A `gap` is widened to cover that uncertainty"), and for `clear` time between two changes that a message orders against their dates ("A span's ends are dated to within the clocks' uncertainty").
- Only [a sure break](../bugs/count-bridges-a-break.md) ends a count's stretch. Under wide bounds a `proven` stretch may therefore cite a first witness that is only possible.
- A late stretch gets one verdict. What a late member adds to it after a pause stays `uncertain` ("One mechanism serves every event that comes after its time was published").
- The plays of bad clocks demand recovery only of measured members ("Only measured bounds can clear such a bystander"), and truth only of proofs ("With one sign, violations are still reported"). They demand the violations of [every right clock](../bugs/good-clock-blamed.md).

## A silent member of a plain `all` rule

When it returned, every member's pages of that time were decoded again, in one task. At about 130 ns an event, a pause of 60 s at 1.2M events a second was reckoned to take 9 s.

| Option | Outcome |
|---|---|
| Go on without it, as a count does | Not built. Its clock is unknown, so nothing could be `clear`, and the late pass would read as much. |
| Decode on all cores | Not built. It gains at most twice on a node of two. |
| **The others' cut runs ahead, and keeps the time that they rule out, with the hull of their clocks** | Chosen. The main pass then reads only the rest of the group there. |

In `TestAReturningMemberHasOnlyTheTimeReadAgainThatTheOthersLeaveOpen` the return loaded 6,101 pages, and now under a third of that. The first version saved nothing, since choosing a window's length read every member's pages too.
A rule that nearly holds all the time gains nothing, since a window of 64 ms is ruled out whole or not at all. On the model load it gained nothing: the others' p99 was 3.6 s.

The cause was a ping under way at the pause, which left the member's bounds as wide as the pause was long. The whole group's reach was then 500 ms, so no clearing was used, the cut rested everywhere, and every start was searched.

- A clearing is now crossed whatever the returning member's width, where it has no change that could date a witness and nothing else speaks against its clock. That time is `clear`, though a pass that read everyone might have said `skew`.
- Elsewhere the narrower clocks' cut goes first, with their own reach. `BenchmarkTowers/all-vague` had not ended after 40 s, and now takes 4.4 µs an event, against 0.3 with no wide clock, on a busy machine. Each window still views 500 ms of every member.
- Not mended: when most members' bounds are wide, as on an overloaded machine, a large `all` rule searches every start, which delays the node and widens the bounds further.

## Tight stories

`truetime.Tight` has changes, joinings and leavings closer together than the clocks can tell, and knows the true time of each. Its first 3,000 seeds, and then 18,000 more, found these.

| Fault | Cause |
|---|---|
| **A false proof** under `for: 0s` | A witness that left out a joiner was continued by a later one that had it, across the time in which the joiner broke the rule. |
| A violation of the first or last members was `clear` | [Their dates were believed.](../bugs/last-member-misses-violation.md) |
| No verdict for 0.6 ms after a joining | A stretch went on under its old name. |
| A stretch of 21 ms under `for: 20ms` was `clear` | A message ordered a leaving and a joining against their dates, and no witness lay between. |

Running all seeds found two more:

- **35 ms of a proven violation were `clear`** (`TestEachNameHasAnOrderAndNothingContradictsClear/54`). A member left during a gap and returned within the same window. Clipped to its new stay, the old gap ended before it began,
  so the sieve counted minus one doubt, which cancelled another member's silence. Such ranges are now dropped. One short story of it was tried and did not show the fault, so only that seed pins it.
- **15 µs of `skew` that the oracle called needless** (`errors`, seed 55). No error was involved. It lay between two witnesses of one unbroken violation, where the labels satisfy the rule and only a message refutes them.
  `clear` would be the worse answer, so the judge stays, and the oracle's `joinsViolations` accepts that reason. It excuses nothing but such a span.

A cluster's export once had 3.5 ms with no verdict between two witnesses of 70 members, by true time. These stories demand a verdict for every label, searched as large groups too, and have no such hole.
So it was probably one event, dated 3.5 ms late within its bounds, against a checker that allows 2.5. The record is lost, so that is not confirmed.

## Fresh seeds

These ran on commits of the same session, and not on its last. What they found is mended and pinned, but for the last column.

| Test | Seeds | Left open |
|---|---|---|
| Tight stories | 185,000 | In about 12 of the last 160,000, `clear` for less than epsilon within a violation: 1025680, 1040271, 1044002, 1066930, 2020219. |
| Plays of bad clocks | 40,000 | Five true violations that are only `skew`, not traced: 1008545, 1011276, 1016816, 2001408, 2006780. |
| Plays | 30,000 | None. The last run ended at a panic (30010859), which is mended. |
| The oracle | 100 a world for counts, 600 for stretches | None. |
