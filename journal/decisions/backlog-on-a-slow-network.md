# A backlog that waited for its own end

After all nodes were down for 10 s under `recovery --network`, the cluster never caught up. It was 47 s behind 70 s later. Over loopback a longer outage took 12 s.

We replayed the log, and printed how far each process was saved and how much of that was ready. Senders were level to 0.2 s. But over a quarter of them had 7 s of events held,
so their pairs were judged at many different times, from disk: up to 20,000 chunks a second, for 2,000 saved.

A frame that looks late is held until one that *began* after its acknowledgement. In a backlog that is the newest frame, which is saved last. Two kinds of frame were held so.

| Frame | Why it was held | Now |
|---|---|---|
| One of the outage, with bounds carried back from its sending | Any such range over half of epsilon was in doubt, also on a path that had proved slow | It is released by a range as good as before the outage. That was measured after all its events, so a later one could say no more. |
| One made while catching up | Its range lay 0.5 to 1 ms below the narrowest ever, and a closing measurement seconds later agrees with nothing | Each frame closes the events that came before the reply that gave it its floor |

| `recovery --network --faults down --outage 10s`. One run each, on a busy host. | Latest verdict | Current after | Chunks read back a second, after the outage's own |
|---|---|---|---|
| With the first change, for ranges that had not fallen | Over 47 s | Never | 4,000 to 20,000 |
| With both, and [the level](../measurements/cheaper-backlogs.md#all-nodes-down) | 11.0 s | 41 s | Under 200 |

| Not built | Why |
|---|---|
| Let the anchor follow the clock | Few of those frames were as narrow as the usual, so most would still be held. |
| Carry back the best trip of the last second, and not the batch's own | A tenth of the towers still wait a frame or more for a good trip, which costs about 2,000 reads a second. [The quickest since the frame was cut](../measurements/quicker-recovery.md) has since done better. |

## An independent test

No weather had an outage, so cued senders were given one. A clock froze or stepped by 3 ms to 1 s around it, on round trips of 2.5 to 4.5 ms. In 2,800 such days the audit found no false proof.
No fault of 12 ms or more left any later time `clear`, which `TestNothingIsClearOnceAClockHasFailedAroundAnOutage` now demands.

Near the limit of the bounds, a little more is judged on the declaration. Of 800 days, half of them with a skew of about 4 to 13 ms, 19 had more `clear` time after the fault than before these changes, and 4 had less.
In five such days that were read, the difference was at most 0.4 s. The frame that releases the others is now one of the backlog, whose bounds can be wider.
