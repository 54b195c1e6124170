# The SDK used up the program's next run number

An independent check of clients' records numbered its runs 1, 2, 3 with `WithIncarnation`. Run 1 was retired and went on as 2, so run 2 got `ErrSuperseded` for good.

There is no number between the two, and nothing that is saved says who chose one. So a given number is now raised when it is taken, by the rule that serves for a
restart on an earlier clock. A run whose number was really used before is therefore saved whole under the next, where it used to be refused. A live run with a higher
number is never displaced. `TestTheNextRunNumberServesAfterTheSDKHasUsedIt`, `TestRunsThatWereGivenOneNumberAreNotJoined` and `TestALowerRunNumberDoesNotDisplaceALiveRun` show it.

Moving to a reserved range of numbers after a seal was set aside: every later sender of that name would have had to know the range.

After two seals the old run is above the next number. The next run then waits for its seal if the old one crashed, and is still superseded if the old one lives on
for a second beside it. `TestTheNextRunDisplacesALiveOneThatWasSealedTwice` shows that.
