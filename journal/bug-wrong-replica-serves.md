# A replica that went wrong while it ran served its verdicts for up to 0.3 s

The project's own docs listed it. Replicas compared their digests ten times a second, after publishing, so one with faulty memory could give out a false violation
that nothing called back.

Each reader of verdicts now asks the replica to vouch for what it has read. The replica does so once another has the same digest at an entry that covers it, and one
answer serves all readers. `TestAReplicaThatGoesWrongWhileItRunsGivesOutNoWrongVerdict` shows it.

It costs a round trip, and the wait for the quicker of the other replicas. With 100 towers on four crowded cores, the median delay rose from 9.6 to about 12 ms, and p99 from
about 19 to 28 ms. A replica with no other in touch, or none within 100 ms of it, goes on alone: to wait without limit would let one slow replica make true verdicts late.
