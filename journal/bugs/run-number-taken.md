# The SDK used up the program's next run number

An independent check of clients' records numbered its runs 1, 2, 3 with `WithIncarnation`. Run 1 was retired and went on as 2, so run 2 got `ErrSuperseded` for good.

There is no number between the two. So a given number is now raised when it is taken, by the rule that serves for a
restart on an earlier clock. A run whose number was really used before is therefore saved whole under the next, where it used to be refused. A live run with a higher
number is never displaced. `TestTheNextRunNumberServesAfterTheSDKHasUsedIt`, `TestRunsThatWereGivenOneNumberAreNotJoined` and `TestALowerRunNumberDoesNotDisplaceALiveRun` show it.

Moving to a reserved range of numbers after a seal was set aside: every later sender of that name would have had to know the range.

After two seals the old run was above the next number, so the next run was still superseded if the old one lived on beside it. A raised run's first frame now carries
the number that it was given. The shard keeps that for the newest incarnation, a refusal returns it, and numbered runs are compared by it alone.
`TestTheNextRunDisplacesALiveOneThatWasSealedTwice` and `TestNumberedRunsAreComparedByTheNumbersThatTheyWereGiven` show it.

To infer the same from a `conflict` under the run's own number was set aside: a stale run that starts again with its old number would then displace the live one.
The cost is one more number for each process in a checkpoint, and one more item in the log and the SDK's protocol. A run built with the second release's SDK sends
no such number, and is compared by its incarnation.
