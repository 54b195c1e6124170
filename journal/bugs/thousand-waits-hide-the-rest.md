# A thousand waits hid every other

An independent test of the connectors had a topology with 1,000 towers that had never reported. A running process that then died did not alert, and one that came back
kept firing. Alerting read only the first 1,000 entries of each list in the status.

When a list that it needs is full, it now asks again for 100,000, the most that a status gives. That also covers uncertain predicates whose processes are dead, and the
violations of a storm after a failover. `TestAThousandWaitsHideNoOther` shows it. Such a cluster makes a second, longer status at each poll.
