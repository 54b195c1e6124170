# Status and overload on the new judge

## The problem

The old judge kept an object for each predicate, with its condition, and `status`, reports and the throttle read those.
[The new one](new-judge.md) keeps nothing for a quiet pair, and a line has only what it has yet to publish. So a cluster on it counted no predicates, and answered no question by time.

## The decision

`Engine.Survey` takes a query, and walks the kernels' entries. An entry is one predicate, or all the quiet pairs of one member of a large group, which are counted by kinds of partner.
A line works out its standing from its layers. It remembers only the certainty of the violations that stand, and a rule only the label up to which anything was not clear. That label is `clear_since`.

A report of a million edges takes 90 ms on a busy core (`BenchmarkReportOfAMillionPredicates`, 100,000 processes, one run). It was not measured through a node.

| Option | Why not |
|---|---|
| Follow the verdict log, as `bytime` does | It cannot tell a silent predicate from a clear one, and knows nothing of one that has not begun. |
| Keep the counts up to date in each step | That costs every step, for a question that comes once a second. Waiting also changes with time alone. |
| Put it all in `Progress` | Expiry asks for that, and needs none of it. `Wants` now visits only the lines that wait. |

## Wrong guesses

| Guess | Outcome |
|---|---|
| A violation that ends where the judged time does is over | A sender that repeats its state ends one with each event, and the next is not yet in a window. A poller's standing violation showed as 0. The states in force there are now evaluated. |
| An old version that waits only for ended members is done | They return. Of 60 generated histories, at least 20 had a verdict behind a frontier (`TestNoVerdictComesBehindAFrontier`), and a report counted 17 ms of violation as 1.07 s. |
| A late verdict's time belongs to its name | `Since` and `Until` ran across a change of members, and reports counted that time twice, in 2 of 100 plays. |
| The next version ends what the last left standing | Its pair may be quiet, and readers skip quiet spans, so the violation stood for ever. An empty `clear` span, or marking the pair `ended`, was malformed to the oracle. The next version now gives it a line. |
| Spans can wait for the next whole second | If the senders fall silent, nothing follows a violation that has ended. After 1.25 s their spans now go up to a reach before the newest event. The rest must wait, since a gap is widened backwards. |

## A costly rule

The budget only shortened windows. Three loads showed that to be too little, each on one node with three cores of a busy machine, one run each.

| Load | Before | Mend | After |
|---|---|---|---|
| Two bursts of 10,000 states within epsilon | The node answered nothing for about a minute | One visit meets at most 2^18 pairs of spells and evaluates for an estimated 20 ms. The edge owes the rest. With the first limit alone, a step took 1.9 s. | The test passes in 10 s |
| A pair under 900 turns of a loop, about 8,000 changes a second | A cheap rule's verdicts were 0.7 to 8.7 s late | A rule earns 4 µs an event and a twentieth of the time, and in debt runs only in spare steps | 0.03 to 0.7 s |
| An `all` rule under 8,100 turns, as fast | 0.4 to 6.6 s, and rising | A costly one classifies a page when it views it, and not as frames are saved | 0.1 to 1.1 s |

The figures of the second and third rows are from a first version, which earned a fifth of the time and saved up to 250 ms. On starved cores, where work took six times its estimate, that put the log 1.5 s behind and every sender was refused.
So did the leader, which timed a step that the rule had sat out and granted four more. A rule now saves 40 ms, and extra steps are granted by what the last extra ones took. The pair of the second row then delayed the cheap rule by 0.02 to 0.15 s.

Limiting a window by its own member's events was dropped on paper: a heartbeat's window can hold all of a partner's burst.

A loop over a state's list escaped all this. Four members with 100 keys each made 2,000 changes a second, under an `all` rule that looked for a key held twice, at about 2 ms a state.
Each row is one run of up to 45 s, with three nodes on three or four cores of a busy machine.

| Build | An unrelated pair was late by up to | `status` named the rule |
|---|---|---|
| Before. The estimate that chose what to put off is for states without lists, so the rule was classified as frames were saved, and charged nothing. | 20.1 s, and rising | no |
| Every loop is put off | 12.3 s, since a step took a whole page of each member | no |
| Also, a view classifies only up to its window's end, and the budget shortens those windows like any other | 1.9 s | yes |

Such a view ends there even if more classes are known, or replicas with different caches would see different views.
To check the cut, the tests of `core` and `counts` were run with every `all` rule put off. They found that `View.Closing` looked beyond the view's end.

What remains:

- Spells that begin at one label are searched in one visit, however many they are.
- A costly `all` rule classifies a page from its start. So a view that begins in the middle of one, as after a restart or once it was dropped, may take a page's cost for each member: seconds, at the dearest condition that is allowed.
- [A shared process is never refused](../bugs/shared-process-never-refused.md), and [a count waits for one that is](../bugs/count-waits-for-refused.md).
- The old judge refused new members at two million live pairs. The new one has no such limit.

## Tests that changed

`TestReadersGetTheSavedVerdictsDuringATie` wanted the last span to reach the newest event. It now stops a reach short: "A `gap` is widened to cover that uncertainty".
Two tests of the page's slow clocks uploaded a file, and now post live events, since a history "is never guessed".
