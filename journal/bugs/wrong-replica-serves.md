# A replica that went wrong while it ran served its verdicts for up to 0.3 s

The project's own docs listed it. Replicas compared their digests ten times a second, after publishing, so one with faulty memory could give out a false violation
that nothing called back.

Each reader of verdicts now asks the replica to vouch for what it has read. The replica does so once another has the same digest at an entry that covers it, and one
answer serves all readers. `TestAReplicaThatGoesWrongWhileItRunsGivesOutNoWrongVerdict` shows it.

It costs a round trip, and the wait for the quicker of the other replicas. With 100 towers on four crowded cores, the median delay rose from 9.6 to about 12 ms, and p99 from
about 19 to 28 ms. A replica with no other in touch, or none within 100 ms of it, goes on alone: to wait without limit would let one slow replica make true verdicts late.

## It no longer goes on alone

That limit left the bug in place whenever the others were 100 ms behind, which is just when a cluster is in trouble. The reason for it was also weak: an entry is committed only
if a second replica is alive, and the first one that agrees is enough. So one slow replica makes verdicts late only while the third is down.

| Option | Outcome |
|---|---|
| Keep asking, without the limit | Not built. A question waits for all replicas that seem alive, so a frozen one would slow every verdict until its link is given up. A reader that waits also holds up its other shards. |
| Push digests, and match each against the replica's own at the same entry | A trial cut the wait before delivery from 1.2 to 0.5 ms on loopback, and from 5 to 8 ms to 1 to 2 on a network. It kept 64 digests, and asked when they ran out. |
| Push digests, and match by count and checksum (chosen) | Own and others' digests wait in one sorted list, which is thinned past 4,096. So it works whichever replica is ahead, by any distance. The comparison each 100 ms makes up for lost messages. |

Readers no longer wait. Each reads up to the confirmed count, and is woken when that rises. One whose replica is cut off, and has nothing more that is confirmed, moves to another.
The limit applies to the next verdict that a filter accepts, and not to the reader's position. Otherwise a narrow follower under load would always stand at the limit, and be woken by every entry.

It is also quicker. With 60 towers on four shared cores, in two alternating runs each:

| Delay in ms | Asking: median, p99 | Pushing |
|---|---|---|
| Loopback | 9.1, 31; 16.4, 46 | 8.6, 22; 13.5, 35 |
| `--network` | 53, 95; 58, 122 | 43, 92; 43, 97 |

`TestNoVerdictIsReadUntilASecondReplicaHasReachedIt` shows it.

## An independent test

One node was dead while another was stopped and continued, with four followers, two shards and 10,000 changes a second. All got the same 46,653 verdicts, and all 8,452 true violations.
The p99 was 2.2 s with that node stopped for 250 ms in each 300, and 0.3 s with 90 in each 100.

`TestFollowersOfAReplicaThatIsCutOffAreToldOrServedFromAnother` is new. With one link cut, a plain follower goes on getting verdicts. With both, an answer with `progress` ends,
a client moves on and gets each verdict once, and a plain follower gets nothing, as the manual says.

## Since then

Readers no longer go by digests. Those only let a replica propose its verdicts to the log: see [saved-verdicts.md](../decisions/saved-verdicts.md).
