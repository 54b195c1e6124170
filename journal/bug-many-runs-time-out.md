# A request with thousands of runs of one process gets 503

A tester saw it at 29ccf4dc, and it still shows. One request had 8,000 incarnations of a name, and another had each of 8,000 lines twice. A healthy cluster answered both with 503 after 5 s. In the tester's runs, each resend got further.

**Cause.** Each new incarnation, or step back in `seq`, begins a run. `Group.Save` offers a process's next run only once the last is committed, since a refusal must stop all that follow, and a repeat is compared with what is saved.

Send such events in smaller requests. `TestARequestOfManyRunsTakesFewCommits` shows it, as an expected failure.

**No fix has been tried.** To refuse over some number of runs would stop `send`, which now gets through by resending. Repeats could be compared within the request, but incarnations need the log to drop what follows a refusal.
