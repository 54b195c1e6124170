# How long to wait for a silent leader

## The problem

The worst verdict around a frozen node took 255 ms, and the aim is 200. A frozen leader cost 120 ms before anything began. Then came the election, the clients' move and their resends.
A killed leader is replaced in 10 ms, since its sockets close.

| Option | Verdict |
|---|---|
| A timeout of 60 ms for all | A leader that stalls for 85 ms, as on a busy machine, would be deposed every time. |
| Heartbeats more often than every 20 ms | Under load entries already come every few milliseconds. The limit is the leader's own stalls. |
| No leader | [Built before](replication.md), and gives up too much. |
| **Twice the longest silence of the last 30 s, from 60 to 120 ms** | Chosen |

Only a silence that ended counts, and only one of up to 480 ms: after a longer one the election was not needless, and the next freeze should be met as quickly.
The deposed leader's own return counts too, or a needless election would teach nothing. A member is fully patient for its first 2 s.

In the simulation a frozen leader's successor commits within 95 ms. Twelve stalls of 85 ms cost one election at most, and none if the silences build up from 48 ms by 10 at a time. [A silence is up to 20 ms longer than its stall](tests-that-failed-by-chance.md#the-script-a-stall-is-not-a-silence).

## A second cause

One freeze took 541 ms, and after a restart a dozen clients of a node flushed out of step for seconds. Reading the SDK gave a way to both. A silence gives a link a stretch of twice the flush interval,
which is meant not to count. But the node had met the same trouble and asked for 40 ms. Once it went back to 10, the 80 ms did count, and added four times the difference to the link's patience with a frozen node.
A stretch is now compared with the interval at which it arose. We did not show that this caused that one run.

Ignoring all waits under 10 ms looked like another cure. The model of a crowded network then lost 14 to 16% of its packets, so that was dropped.

## What `failover` gave

The worst verdict around each fault, in ms, on a shared machine. Each row is one run of 24 to 36 s. The last release had 135 and 255.

| Build | Killed | Frozen |
|---|---|---|
| This patience alone | 142, 108, 110 | 541, 214, 167 |
| With the stretch mended, [turns](taking-turns.md) and the [pacer](pacer.md) | 122, 115, 76 | 283, 138, 139 |
| The same on a busier host, mostly at a flush of 20 to 40 ms | 106, 130, 205 | 542, 211, 247 |
| The same on a starved host, overloaded at 40 ms before the first fault | 5,890 to 9,642 | 4,133 to 8,397 |

In all three freezes of the second row, entries were applied again after 59 to 79 ms, and verdicts were current by 150. **The first freeze is the worst in every run, and the cause was not found.** The main subscriber left after its usual 120 ms. A subscriber's own 120 ms is now the floor.
After a kill, clients' frames are back in 25 to 75 ms. The aim of 100 needs a shorter flush than that run's 15 ms.

The trace also showed the lead going twice to a replica that had just woken 2 s behind, and leaving it half a second later. Such a replica now declines. That has no test, as only a real pause causes it.
The third row still had four changes of leader beside its six faults. They look like handovers by outpaced leaders, but that was not confirmed.

`TestANodeThatOthersOutpaceIsNotGivenTheLead` then failed once in a full run of the tests: the node whose disk had been slow led a shard again 1 s after it recovered.
It did not fail in about 200 more runs on a busy machine. The log does not tell an election from a handover. An election ignores fitness, and the shorter patience makes one likelier, but that is a guess.

Stopping the test's process for 50 to 200 ms about once a second did not bring it back either, in 96 runs. Forcing an election did: with another node stopped 1.5 s after the recovery, the test failed in the same way in 8 runs of 20.
So a replica that has been outpaced in the last 10 s now gives the others a head start of 60 ms in an election. The same experiment then failed in 0 of 20, and `TestAReluctantMemberLeavesTheLeadToOneWithAsLongALog` shows it in the simulator.
That cost 60 ms if both survivors were outpaced, or if that one had the longer log, until [those cases were left out](../measurements/worst-verdict-at-a-fault.md). Treating it like a stuck disk would have cost 240 ms, and most likely at peak load.
It can still get the lead in those cases, or from a leader whose disk is stuck. It then passes it on within half a second, if another keeps pace.
