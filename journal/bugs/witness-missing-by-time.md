# Fixed: a read by time left out a witness that another followed

Found by a tester, at 29ccf4dc. Under `at_least: 2`, a and b held from 1 s to 5 s, and a and c from 1.5 s to 7 s. A read or a backtest of 2 s to 3 s lacked the first witness.

**Cause.** Readers end a violation at its predicate's next verdict. The second witness is found at 5 s, but dated 1.5 s, and nothing saved said when the first had ended.

| Option | Result |
|---|---|
| List a witness until its first cited interval ends | Not built. They are mostly open when it is published. |
| List it until the condition ends | Not built. A sum that stays high for a day would give all that day's witnesses. |
| Date the second at 5 s | Not built. `from` is promised to be the latest start. |
| Store with the second when it took over | Chosen: `Verdict.Until`, about 8 bytes |

It shares the place of `Held` in a record, so the log's format is unchanged. Verdicts of earlier releases lack it, and are read as before.

The same dating let a range with no note gain a witness later. A range is now `undecided` from the start of any state that may yet take over from the standing witness.

`TestReadsAndReportsOfAGroupAgreeWithTrueTime` and `TestABacktestShowsTheWitnessesThatTrulyHeldInItsPeriod` show them.
