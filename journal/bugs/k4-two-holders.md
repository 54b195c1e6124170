# Time was clear while two live senders held one name

The documents admitted it, and an independent test of clocks showed it: a plain sender that had lost its name was noticed only at its second refused request, and two
that shared an incarnation never were.

One refused request is now enough, if it has an event of the last 30 s from after the other holder began. The holder is dated by its arrival, not by its clock. A dead
process's last request has no such event, unless its clock was over 0.1 s ahead and the request came late, and nor has an old file that is sent again. The same test
serves for `conflict`, which covers a shared incarnation. `TestOneRefusedEventOfThePresentShowsASecondHolder` shows it.

A new incarnation's verdicts also wait for one and a half of the older one's usual pauses, up to 4 s, and the first doubt lasts twice the time since the takeover, up to 8 s.
So nothing is clear beside a sender that posts at least every 3 s. `TestATakeoverWaitsForAnOlderHolderThatPostsRarely` shows it. A restart of such a sender is judged that much later.

What is left is a sender that posts more rarely, or pauses for much longer than it lately has, or has posted only once, or is cut off.

No fix is possible. In both of these runs, incarnation 1 of `a` posts and falls silent, incarnation 2 begins at second 0, and 2 violates a rule with `b` at second 2:

| Run | Incarnation 1 | Second 1 must be |
|---|---|---|
| 1 | Has crashed | `clear`: it is an ordinary restart |
| 2 | Lives, enters a state at second 1 that clashes with `b`, and is next heard at second 60 | Not `clear` |

The violation of second 2 is due by second 12, and a predicate's verdicts come in order and are never taken back. So second 1 is decided by then, when the cluster has received
the same bytes in both runs. To call it `uncertain` would do so for all the time after any crash, since run 2 may put its state and its return as late as it likes.
A longer wait, up to the 10 s, would only move the limit, and delay the verdicts after every restart.

## What can still be said

So this is a limit, and no fault. But once the older holder is heard, the cluster knows that the time since the takeover was never clear, and it kept that to itself. The contest now reaches back to the takeover.
A predicate that has yet to decide that time doubts it under its own name. One that has passed it gets a `gap` under `RULE/via/NAME`, as other late knowledge does, so nothing is taken back and the order holds.
A later contest goes back only to the end of the one before. `TestAnOlderHolderThatIsHeardLateMakesAGapBackToTheTakeover` and `TestAnOlderHolderThatIsHeardLatePutsItsTimeInDoubt` show it.

- It is one verdict for each running predicate, and not one for the rule, so that a reader who filters by the partner gets it.
- With no earlier incarnation there is no takeover to go back to. Going back to the first event would doubt days of history for one stray request.
- The contest does not say which incarnation was heard, so it goes back to the start of the newest. An older holder that has outlived two successors is doubted only since the second.

An older run whose clock is ahead can also take a name from the newer, since its number is the higher. The node sees what it sees at an ordinary restart, so that cannot be refused either. Both are in the README's limits.

## An independent test

A partner that left between the takeover and the news had ended its pair, so that time stayed `clear`, in groups of 4 and of 41. Short-lived partners are the usual case under a pattern.
The list of departures, which late members already use, now gives those pairs their `gap`. `TestAnOlderHolderThatIsHeardLateMakesAGapInPairsThatHaveEnded` shows it.
Nothing lists the ended versions of a changed rule, or the former sets of an `all` rule's members, so those still get none.

## Ended predicates, and later restarts

A tester showed both at 29ccf4dc: 4 s stayed `clear` if the rule was reworded, a member joined, or the newer holder restarted before the older was heard.
The detector now remembers for an hour what the predicates that a change ended had judged, up to 65,536 names. A contest goes back to the first takeover of that hour from an incarnation that had not ended.
Naming the incarnation in the log would be exact, but the last release could not read the entry. So after several crashes in an hour the gap may reach further back than it need.
See `TestAnOlderHoldersGapReachesBackPastAnyChange`.
