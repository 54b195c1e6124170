# An upgrade brought back a wrong time that had been put right

A tester found it at 29ccf4dc. Under the third release the nodes' clocks were an hour fast while a job ran, and were then set right. After the upgrade the cluster was an hour ahead, and a good pair's violations went unreported.

**Cause.** The cluster's time started at the latest event of any process that was kept.

**Fix.** Only the processes heard in the last second of saving count. The very last one alone may be sending a backlog, which would show too little. It costs nothing.

`TestAnUpgradeDoesNotBringBackATimeThatWasSetRight` shows it.
