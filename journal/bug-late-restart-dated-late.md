# Open: a restart that is saved late has its first violations dated late

**Found by** [a second reader](tests-changed-at-the-switch.md). The oracle's test of handovers had stopped letting time pass during a restart, so as not to meet it.

**How it shows.** b closes at 100 ms and restarts at 101, and that is saved 6 s later. It clashes with a from 102 to 109, by bounds of 0.1 ms. The verdict is `proven`, cites the right states, and is dated 120.
Under `for: 5ms` it is only `possible`. A listed pair has a `gap` from 100 to 120, and a pair of a pattern has no span there.

The contract lets a date be out by the clocks' uncertainty, which this is a hundred times.

**Cause.** What begins just after a close must not wait for ever. So after 5 s, or 1 s in a history, the process's watermark moves on by four epsilons, and a return's labels are raised to that.
The old judge did the like only after `max_silence`.

**What holds.** In 180 stories with such returns the oracle found no missed violation, none in `clear` time, and no false proof. 122 of them had a wrong date.

**Test.** `TestARestartThatIsSavedLateKeepsTheDatesOfItsViolations`.

## What would end it

It is no limit: the verdict could be published late, with its true date. These were weighed by reading the code, and none was built.

| Option | What it leaves, or costs |
|---|---|
| Refuse the restart's first events, as the contract allows after a seal | The violation is then not reported at all, released clients drop their whole buffer, and `send` fails on the second file. That is worse than a date that is 20 ms late. |
| Move the watermark only by the clocks' reach, or only when a match lies there | One vague partner, or one near match, still misdates the other pairs. A partner that is saved later needs a second move and a second wait, and a mistake there misses violations. |
| Keep the raised labels, and correct the date as the verdict is published | It serves single violations. A stretch under `for` is measured by labels, and a violation that outlasts the raised time needs two verdicts. |
| Take the mark back when the return comes | Counts would need little, since a late pass already pays such a debt. Pairs have no late pass. Their lines, sweeps and frontiers all assume that marks never fall, and the last state's matches would be found twice. |
| **Date a match with a last state at that state's end, and move no watermark** | It ends the bug, and deletes the 5 s wait, `Rest` and `Sought`. But the window that holds an end must then wait until each partner is a reach further, in all three kernels. |

The last is the one to build.
