# Waits on the new judge

## The problem

With the new judge, p99 was 40 ms over loopback and 108 to 168 with `--network`, against aims of 18 and 40. [The table](../measurements/where-the-time-goes.md) showed two causes.
The usual delay is the flush interval and about 10 or 25 ms, and the interval is as short as the nodes' CPU allows. The slowest 1% met a stall.

Variants took turns every 600 ms within one run, at the model load on a quiet machine. A *usual p99* is that of the median spell. Each variant had about eight spells, so differences under 5 ms show little.

## What was kept

| Change | Without | With |
|---|---|---|
| No cues and no closing measurements. The new judge never read them, so they only cost a reply for each flush. | 49.3% of alarms proven on the network; the rest of a burst took 4.2 ms | 49.1%; 3.0 ms. Cores were not compared alone. By their old price, cues took 0.1 at a flush of 20 ms. |
| Followers read a saved batch before their own judge has reached it, and the other two replicas propose as soon as the leader is a burst behind. Over loopback this was timed with the next row. | From p90 to p99, delivery took 16.2 ms on the network, and the wait for a second replica 3.9 over loopback. p99 over loopback was 40. | 2.6 and 0.5 ms; p99 29. The usual p99 is the same, since only stalls are hidden. |
| A busy follower does not rest after a burst's stragglers. | Delivery 2.4 ms | 2.6: **no gain shown.** It is kept, since such a rest is 6 ms by the code. |
| A burst waits for all who sent at the flush before. Its stragglers had cost two more rounds of the log. | 1.54 cores and a usual p99 of 57 at a flush of 20 ms; 1.51 to 1.56 and 59 to 70 at 25 | 1.46 and 54; 1.42 and 60. That variant waited for every client. |
| [A join reaches only as far as the nearby frames' clocks](#a-late-frame-widened-a-seconds-joins) | 2.95, 2.64 and 2.94 s to replay a log with hiccups | 2.74, 2.42 and 2.73 s |
| A regular probe waits while a burst is being read, so that the burst's own need not queue behind it. | Between machines the probe took 5.1 ms | 4.8, which is within the noise |
| The pacer has a step of 25 ms. | | Not timed alone. When 20 is too short, it now falls back by 5 ms and not 10. |

### Previews

A batch in the log spells its verdicts whole, but for the predicates that earlier ones spelt. So a replica can show a committed batch to its followers at once, if it continues the saved verdicts, in the same era and with no expiry between.
Nothing else sees such a *preview*: the replica's own count of released verdicts, which status, expiry and bounded reads go by, moves only once its judge has the same bytes.
A follower's cursor may then be ahead of its node's judge, as it already could be after a read from another node. A replica that is 75 ms behind still sends its readers elsewhere.

We first meant to have a late leader fetch the batch from a follower, so that only one replica ever proposes. But two replicas cut their batches at the same digests, so a batch that loses the race is nearly always a mere repeat.
The existing hand-over only had to begin after 3 ms and not 20.

### A late frame widened a second's joins

Between machines, the time to apply an entry doubled on all three replicas at once, for 0.5 to 1 s at a time, with the same bytes and verdicts. In three runs the new judge fell 0.8 to 4 s behind, and bc6d8532 in neither of two, though the hosts took more from the former.
A join's reach came from the hull of the clocks of a whole page and the one before, which is about a second. A frame that is over epsilon late lifts the cap on that reach.

Where the reach passes epsilon, the join now takes the hull of only the frames within it. On a recorded network run whose load was stopped for 20 ms each second, the mean reach fell from between 8 and 18 ms to between 4 and 5.
The verdicts' counts were the same on a second log, a calm one. There it fell from 7 to 4.3 ms, which saved just what the second hull costs: 4.4 s against 4.4. So this removes a feedback, and no usual cost. It was not the whole of the trouble: [starved machines still fall a second behind](../measurements/where-the-time-goes.md#between-machines).

## What was not kept

| Tried | Result |
|---|---|
| The judge on one core of two | 0.11 to 0.15 fewer cores, and the same usual p99: 29 against 28, and 63 against 59 to 70. But the applier is then over 80% busy, and cannot work off a stall. |
| The judge's second worker at idle priority, or at nice 8 | Usual p99 27 and 30 against 28; on the network 56 and 58 against 59 to 70. On a shared machine it would hold a task and starve. |
| Replies every 45 ms, not 30 | 0.05 fewer cores, and the same p99. Senders would take longer to notice a dead node. |
| A flush of 12 ms over loopback | 1.55 cores against 1.41, and a usual p99 of 29 against 28. At 10 ms the nodes fall behind. |
| A timer slack of 1 ms for the runtime's monitor thread, which wakes every 20 µs after any blocking call and took 7% of a node of one core | 0.67 cores against 0.74 on such a node, but no gain on two cores. Setting it needs a privilege. |
| Time slices of 1 ms, not 0.1 | 0.69 cores against 0.74 on a node of one core, and 0.70 against 0.69 in another run. Between machines 1.67 against 1.60, and a usual p99 of 77 against 71. |
| Between machines, two or three workers on four cores, or a first worker that spins 20 times as long for the others | Judging took 5.1, 5.1 and 5.0 ms against 5.0. **The third and fourth cores gain nothing.** |
| No probe at all, which is unsafe | p50 37 against 42, and a usual p99 of 56 against 59 to 70. That is the most that any overlap could gain. |

## Not built

| Idea | Why not |
|---|---|
| Overlap the probe with the commit | The bounds are in the entry, and every replica judges it. If the probe then shows a pause, or the node dies first, all three must take back what they judged. That is a return to a checkpoint at each failover. |
| Have the other replicas check the bounds as the entry arrives | A follower cannot refuse an entry of Raft's. |
| Probe again and again during the burst | The last frame still needs a round trip of its own. Only the 0.6 ms of measuring would overlap. |
| Have the pacer count connections and rounds | We estimated the costs from the profiles: a frame as 4 events, a batch as 11 and a flush's rounds as 1,100. That gives a share of 0.60 for the events where the pacer assumes 0.65, and 0.67 against 0.56 with 40 towers to a connection. By its own formula neither changes its choice, and the fixed intervals above agree with that choice. |
