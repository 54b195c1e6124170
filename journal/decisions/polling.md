# Polling a system that cannot be changed

## The problem

A script polled etcd's members every 250 ms through ten clean leader transfers, and reported each answer as it came. That gave two `proven` two-leader violations, one of 168 ms. They were true of the reports, and not of etcd.

## Options

| Option | Why not |
|---|---|
| A new event field `since`, for a change that lies between two times | Every test in the judge would need two readings of each interval. `gap` already says "unknown here". |
| Report the new state at once, with a gap before it | A state that one poll sees is then claimed for the instant at which the answer came. A slow answer from an old leader can come after the new leader's. |
| Send through the Go SDK | It dates each event as it is made, and sends heartbeats by itself. Here a heartbeat is known to be true only when the next answer agrees. Backdating would go through the SDK's clock evidence, on the main job's path. |
| **Report a state only between two polls that agree, over HTTP** | Chosen. Events carry `steady` readings, so they are measured though they are sent a poll late. |

The cost is one poll of delay before a state is reported, and `uncertain` time around each change.

Two traps came up in the design. Go's client follows redirects, and a standby often redirects to its leader, so the probe uses the transport alone. And a bad certificate, or a poller with no descriptors left, must not count as "no answer": every member would seem down at once, with a proof.

## Results

| Trial | Result |
|---|---|
| A real etcd of three, polled every 20 ms through ten transfers | No alarm. Each new leader is proven to lead. |
| 10,000 simulated polls, each answered from a random instant of its request | No state is reported outside its true time. |
| 600 members that answer in up to 200 ms, every 250 ms | The poller takes 0.4 core and 64 MB. No alarm while the leader moves every 1.5 s. |
| The same, with the poller frozen past `max_silence` | It goes on in new incarnations. |

In one of three runs with that freeze, 11,907 of 970,988 uncertain spans had the reason `skew` and not `gap`, on a good clock. The three nodes, the poller and the members shared three cores, with 180,000 pairs.
It was traced later, in five runs of 30 members and five freezes each. All 386 `skew` spans lay at the end of a run whose last frames were over epsilon late, and which was sealed before its next request.
A machine that stood still for that long, posted and died leaves the same events, and its time must not be judged.
A second reader agreed: the next run's good clock says nothing of that time, since it may have been set right in between. The first 11,907 spans were not traced.

## An independent test

Two members changed leader every 2 s, and every third time the old one stayed for 0.9 s. A quarter of the answers were held for 350 ms after they were made. A node was killed, and the poller was frozen for 4 s.
Each of the three overlaps outside the freeze was proven, the one inside it was `uncertain`, and no clean change gave an alarm.

One kind of bad answer was mishandled: `{"leader":true} oops`, like two lines of JSON, gave the state of its first value. An answer that goes on after its value is now unknown.
