# A request with thousands of runs of one process got 503

A tester saw it at 29ccf4dc. One request had 8,000 incarnations of a name, and another had each of 8,000 lines twice. A healthy cluster answered both with 503 after 5 s.

**Cause.** Each new incarnation, or step back in `seq`, begins a run. `Group.Save` offered a process's next run only once the last was committed, since a refusal must stop all that follow.

**Fix.** Repeats are compared within the request. Incarnations of one frame share an entry, once the request has saved an earlier one and the frame has passed the ledger's check of its form.
The two requests now take 1.4 and 0.5 s. With 150 incarnations on each side of a pair, three seeds gave the same violations and the same clear and uncertain time as a commit for each.

**Tests.** `TestARequestOfManyRunsTakesFewCommits` and `TestNoIncarnationIsSavedAfterOneThatIsRefused`.

| Considered | Why not |
|---|---|
| Refuse over some number of runs | It would stop `send`, which got through by resending. |
| Submit all the runs, as the frames of one are | An entry can be lost while the next arrives. A later frame is then refused, but a later incarnation would seal the lost ones for good. |
| Entries of 1,024 incarnations, with which those times were taken | Under the race detector one took the judge over 1.5 s, and the rest got 429. They now hold 128. |
| Have the log drop what follows a refusal | The first guess. It needs a new format, and a well-formed start is refused only when another sender has made it impossible anyway. |

**Cost.** If two senders race for a name, incarnations after the refused one may be saved. An incarnation of several frames still takes two commits.
