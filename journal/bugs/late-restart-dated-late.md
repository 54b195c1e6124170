# A restart that was saved late had its first violations dated late

**Found by** [a second reader](../measurements/tests-changed-at-the-switch.md). The oracle's test of handovers had stopped letting time pass during a restart, so as not to meet it.

**How it shows.** b closes at 100 ms and restarts at 101, and that is saved 6 s later. It clashes with a from 102 to 109, by bounds of 0.1 ms. The verdict is `proven`, cites the right states, and is dated 120.
Under `for: 5ms` it is only `possible`. A listed pair has a `gap` from 100 to 120, and a pair of a pattern has no span there.

The contract lets a date be out by the clocks' uncertainty, which this is a hundred times.

**Cause.** What begins just after a close must not wait for ever. So after 5 s, or 1 s in a history, the process's watermark moves on by four epsilons, and a return's labels are raised to that.
The old judge did the like only after `max_silence`.

**What holds.** In 180 stories with such returns the oracle found no missed violation, none in `clear` time, and no false proof. 122 of them had a wrong date.

## Options

It is no limit: the verdict could be published late, with its true date. These were weighed by reading the code, and none was built.

| Option | What it leaves, or costs |
|---|---|
| Refuse the restart's first events, as the contract allows after a seal | The violation is then not reported at all, released clients drop their whole buffer, and `send` fails on the second file. That is worse than a date that is 20 ms late. |
| Move the watermark only by the clocks' reach, or only when a match lies there | One vague partner, or one near match, still misdates the other pairs. A partner that is saved later needs a second move and a second wait, and a mistake there misses violations. |
| Keep the raised labels, and correct the date as the verdict is published | It serves single violations. A stretch under `for` is measured by labels, and a violation that outlasts the raised time needs two verdicts. |
| Take the mark back when the return comes | Counts would need little, since a late pass already pays such a debt. Pairs have no late pass. Their lines, sweeps and frontiers all assume that marks never fall, and the last state's matches would be found twice. |
| **Date a match with a last state at that state's end, and move no watermark** | It ends the bug, and deletes the 5 s wait, `Rest` and `Sought`. But the window that holds an end must then wait until each partner is a reach further, in all three kernels. |

The last looked like the one to build. It was not built, for two reasons. The contract says that a violation's `from` "is its latest start", and it would change that for every match with a last state, to serve a rare restart.
And a window that waits for each partner to be a reach further lets one silent partner hold back a saved violation.

## The fix

The watermark moves by 2 ns after the wait, and not by four epsilons. That only makes each rule look at the member again, which is then *passed*.

- **Pairs** search past a passed member's mark, as far as any reach. The mark stays, so a return is judged in ordinary windows. A line runs ahead only up to a match that is not refuted, and remembers its newest spells, so as not to report it twice.
  What that one pair finds later in that time is raised to the match, which the contract allows: "raised to the predicate's previous `from` only by what those bounds allow". See `pairs/tail.go`.
- **Counts and `all`** let the main pass go four epsilons past the member. Its return is a debt, which a late pass pays as for a silent member.
- **A change of rules** within four epsilons of an end still seals up to its date, since a version judges only members that have reached it. A return from before that date is refused, and not misdated.

`Sought`, `Absence.Reach` and the second wait for vague clocks are gone. The 5 s wait stays, so that a prompt restart is neither late nor raised. So does `Rest`, which keeps an `all` rule's `gap` back until it is known.

| 300 stories of churn, in which half of the closes are waited out | Before | After |
|---|---|---|
| With a wrong date | 300 | 0 |
| With a count's violation in `clear` time | 17 | 5, which were [another bug](leaver-named-in-clear.md) |

The second row is new: "What holds" above had been checked only for pairs and plain `all` rules.

**What it costs.** A group keeps the line of a leaver's pair that had such a match until that time expires. A violation of an `all` rule that begins in the four epsilons and outlasts them has a late verdict and a timely one, as a count's has after a silence.

**Wrong guesses.** A late pass had never had a listed member of a plain `all` rule, and took the others for the whole group. It also found the last state's witness again, which is now a seam.

**Tests.** `TestALateRestartIsJudgedByItsOwnDates`, `TestAMatchWithALastStateRaisesNoOtherPair`, and `TestGivingUpOnAProcessClearsNoViolation`, which no longer excuses dates.
The audit now accepts a date within 1 µs after a match that raised it, an extension, and an `all` rule's verdict where a late one ends.
