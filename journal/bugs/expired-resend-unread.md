# Other content under an expired seq was acknowledged

The documents admitted that a resend of expired events is acknowledged unread. The harmful case is a second run that uses an old run's incarnation: all its events were
acknowledged and dropped, until its `seq` reached what is kept. `Flush` returned nil for them too.

Each incarnation now keeps a hash of its first event's time and state, and another first event gets `conflict`. So does any event under an expired `seq` that is later
than the oldest kept event, and an SDK's first frame if the one saved has expired. `TestWhatCannotBeComparedIsRefusedAsExpired` shows what became of that.
A clock that was set back is [allowed for](resend-after-step.md).

That left a later event with an old time and another state, until the last section.

No fix keeps both answers while `--disk` bounds what is kept. Take a process that has saved N events, all expired, each with one of two states. There are 2^N such histories, so once N
exceeds the bits that the disk holds, two of them leave the same bytes. Say that they differ at `seq` K, and send the first one's event K again:

| Run | Saved under K | The request is | It must get |
|---|---|---|---|
| 1 | State A | An identical resend | 200 |
| 2 | State B | Other content | 409 |

The node has the same bytes and the same request in both. Three other ways were weighed:

- To answer 410 to whatever cannot be compared makes no false claim, but refuses run 1. That was a bug of its own: a `send` that is repeated would fail once its start had expired.
- A hash of each event is the unbounded record above.
- A running hash of each incarnation checks only a request that holds all its expired events, and costs a hash of every event that is saved.

## The fix: 410, and the senders go on

The first of those was right, and its cost was the clients' to bear. A node now says what it knows: something was saved under those numbers, and cannot be compared. The guess from an event's time (`Disowns`) is deleted.
The hash of the first event stays, since it turns the commonest mistake, another file or run under an old incarnation, into a hard `conflict`.

**What becomes of the rest of the request** was the design question.

| Option | Result |
|---|---|
| Stop at the first expired event, and let the client skip to `next_seq` | The client also skips the events that are kept, so other content among them goes unnoticed. `next_seq` is also only the newest incarnation's, so `send` would have to parse and filter each line. |
| Pass over the expired, compare the kept, save the new, and answer 410 only if nothing else is wrong (chosen) | A 410 settles the whole request. `send` needs four lines, and a later conflict is still a 409. |

`TestAFileIsSentOnFromItsExpiredStart` shows both halves. `Disowns` had also exposed a second holder of a name, so an event of the present under an expired `seq` still contests it.

**The clients** go on only if all that the cluster has may be theirs: the incarnation is their own, and `next_seq` is not past what they have sent (Go) or made (Python). Otherwise another sender has written there, and they give way.
The Go SDK passes over one frame for each answer, so that those which are kept are still compared.

A wrong guess: the SDK's first frame was at first refused too. A run that had since been replaced then never learnt that its state was saved. Frames are saved whole, so the hash of the first event is enough for that one.

**Older clients.** An SDK of protocol 7 retries any code that it does not know for ever, so it is told `saved`, as before. It cannot be another run's frame, since its first was compared, unless a second sender has written into its incarnation.
The older Python client retries a 410 until it is restarted.

## An independent test

Four programs, with the third release's Go and Python clients and with the new ones, reported through a proxy to a node that kept 300 ms. The proxy let about 3,000 events of each through, dropped the answers, and cut them off until those had expired.
Three went on. The older Python client saved nothing more: after 10 s, 6,002 events waited. The lost request must reach past the process's newest chunk, which is always kept, so a lost heartbeat does no harm. But a busy cluster keeps only minutes, so one burst and one outage will do.

| An answer for that client | What it does |
|---|---|
| 410, or any code that it does not know | Retries for ever |
| `sealed`, `too_old` or `skipped_seq` | Drops its buffer, which has events that were never saved, and fails the next `flush` |
| `conflict` | Stops for good |
| 200 with the whole count | Goes on, and loses nothing |

That client can be told apart: it sends `Skewmon-Clock` and no `User-Agent`. Answering such requests with 200 was built, and all four programs then flushed within 0.8 s. It was taken out again.
Any hand-written sender on Python's `http.client` has the same two traits, and would have kept the very loss that 410 ends, with nothing to tell it so. The old client's stall is visible and loses nothing until its buffer fills, and the changelog says to upgrade it.

The third release's `send` does not hang. It exits with 2 and the node's message at the first expired line. The new one saved 542 of that file's 2,999 events and passed over the rest.
