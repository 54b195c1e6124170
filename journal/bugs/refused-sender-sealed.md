# A full shard sealed live senders that it refused

An independent test of the disk budget found it, with no fault. On one shard with `--disk 2MiB`, 8 senders post a backlog in batches of 300 events, and retry each 429 after 50 ms.
From 2 to 5 of them get 409 `sealed`, mostly after 5 to 15 s of refusals, and lose their unsaved events. With a budget of 1 GiB none does. On two shards, copies can use up the overdraft too, under `all` rules over patterns.

**Cause.** The processes that the oldest step waits for may overdraw the budget by a sixteenth. Once that is used up, `Admits` refuses them too, but `excuseRefused` still counts their silence, so `press` seals them.
By reading, `Forsaken` does the same to a process that another shard pleads for, while `Grants` refuses it. To excuse them is not enough: nobody would be admitted and nobody sealed, so the budget would never clear.

**Tried and undone,** twice. An overdrawn shard admitted a laggard whenever it had been silent for 0.5 s, and moved past its own laggards with `MovePast`. That takes effect only at their next event, so it needs such a turn.

| Turns ended | The senders above | Two shards, three nodes, 13 senders that resend after an outage of 8 s |
|---|---|---|
| At twice the budget | None was sealed in 3 runs, with batches of 300, of 100, and of 10 on two shards. | In 3 of 3 runs no node was ready after 65 s, and one shard held 1.4 to 1.9 times its budget. |
| Also after 5 s of being overdrawn | Two were sealed in 1 of 4 runs. | The same in 3 of 3, at 1.7 to 1.8 times. |

Without the change, all nodes were ready in 2 of 2 such runs.

**Fixed for a process whose own events are refused,** in four parts.

- **Turns.** A process that is waited for, or pleaded for, may always save the frame that follows where it last stood. One that stays silent then does so by itself.
- **No waiting without room.** Once turns are too slow, or have grown the shard by an eighth, `ForcePast` moves past the laggards, also copied and measured ones. Their events are saved, and that time is `uncertain`.
- **Speed.** An `all` rule named one laggard at a time, and each copy came only after 1 s of silence. With only the first two parts, backlogs grew faster than the budget cleared, and two shards stayed full while the load lasted. All members that are behind now get turns together, and their copies come at once.
- **Knocks.** A sender that retries each second can miss every moment with room, and those counted as its silence. A refusal now ends the silence, through the log.

`TestAnOverdrawnShardClearsWithoutSealingThoseThatItRefuses`, `TestAnOverdrawnHomeGivesATurnToAProcessThatIsPleadedFor` and `TestARefusalEndsTheSendersSilence` show it. On real processes, with `--disk 2MiB`, in one or two runs each:

| Senders | Sealed before | After | Most kept, in budgets, before and after |
|---|---|---|---|
| 8 over HTTP, with a backlog, on one shard | 2 | 0, and all time was `clear` | 1.2 and 1.2 |
| The same, listed, with larger states | 7 | 0 | 1.2 and 1.9 |
| 13 over HTTP, on two shards, after an outage of 8 s | 12 | 0 | 2.5 and 6.7 |
| The same under an `all` rule | 6 | 0 | 1.8 and 3.7 |
| 13 with the Go SDK, likewise, under each kind of rule | 7 and 6 | 0, and ready 8 s after the outage | Not measured |

**The cost.** Backlogs that were lost are now kept. In the third row one frame of each sender takes twice the budget, which is [`last-events-outgrow-disk`](last-events-outgrow-disk.md).
Under a budget that held only 3 s of the load, senders kept up after the outage, but an `all` rule stayed `uncertain` until the load ended.

Four runs of earlier versions of this fix still had seals, with four or more clusters on four cores. In the one that was traced, requests took over 2 s to be answered, and none had been refused for the budget.

Turns and the overdraft have since been made larger: see [`backlog-outgrows-budget`](backlog-outgrows-budget.md).

**Fixed for a client that posts for several processes.** An independent test of the fix found it. One client posts a backlog for 50 processes to one node with `--disk 2MiB`, in requests of 5.6 MiB, and resends each second.
The shard fills in the middle of a request, and waits for processes whose part of it is saved. Their next events are in the next request, which the client holds back. Nothing of theirs is refused, so they count as silent. Up to 49 were sealed, in 4 of 6 runs.

- **A refusal holds up all of the client's processes,** in every shard, for 2 s. That is not their silence. The same mistake sealed them after `max_silence` while another shard of the request had no quorum.
- **If a full shard waits for one of them, the request overdraws the budget.** Only to end their silence would leave the shard full for good. An overdraft ends no silence, so a dead process whose events are repeated is still sealed.
- **The client's processes** are those that the request names, and those for which its connection has saved events in the last two rounds. A refusal closes the connection, so the resend takes that list over.
- **A crowded shard** takes a new name that has held up other processes for 15 s. Those would otherwise neither go on nor be sealed.

`TestAFullShardSealsNoProcessThatWaitsBehindARefusedRequest`, `TestARefusedRequestEndsTheSilenceOfAllItsProcesses` and `TestACrowdedShardInTheEndTakesANewNameThatHoldsUpOthers` show it.
On real processes, with one or three nodes and one or two shards, that client was sealed in 2 of 3 runs before and in none of 9 after. One that posts for 8 processes in turn, behind a faster sender, was sealed in 2 of 3 before and in none of 6 after.

**The cost.** A full shard can grow by whole requests, and backlogs that were lost are kept: up to 31 budgets of 0.9 MiB, with requests of 5.6 MiB, where 23 were kept before the seal.
A client that repeats a dead process's events in every request is not refused until the seal. That kept 3.7 budgets, where 1.1 were kept before.

**Two faults of that fix,** found by an independent test behind a proxy that pools connections. A fast sender that had shared a laggard's connection was no longer refused, so 13 to 37 of 200 violations were reported. And a dead process was not sealed while another sender retried against a shard with no quorum.
A process that the request does not name now counts only for `disk_full`, for at most 20 s, and unless it has moved on or has a refused request of its own. It lets the request overdraw only after standing still for 0.9 s.
12 of 16 runs then reported all 200, and the worst 59. Before the whole fix the worst was 41. `TestASenderThatOnlySharesALaggardsConnectionIsRefused` shows it.

**Open where the node cannot tell whose a process is:** the refused request does not name it, and the client has changed its connection, or left the process out of its last two rounds. It then looks just like a dead one beside a busy sender,
and to wait for it would let that sender fill the disk. `TestAFullShardSealsNoProcessOfAClientThatChangesItsConnection` shows it, as an expected failure.
A full shard also seals a process that is held up by another shard's lack of a quorum, or it would refuse everyone for as long.

**Fixed: the 429 that followed those seals.** In 3 of those 6 runs the client and new names were still refused when the run ended. The budget had cleared, but the sealed processes' last events [crowded the shard](last-events-outgrow-disk.md).

- It took the sealed processes that it had forgotten for new names, and told their client to retry. They now get 409.
- The one process left was silent, and its pairs kept the other sealed ones from being forgotten. It had nothing left to judge, so it was no laggard. The shard now also seals those that the leavers' own predicates wait for, after 5 s of silence, if that makes room.
- While a sweep was held up, the shard pressed nobody. It now does.

`TestASealedCrowdBarsNoNewNameThoughItsPartnersAreSilent` and `TestACrowdedShardLetsAForgottenSenderLearnThatItIsSealed` show the first two. In the 3 of 9 real runs that took this course afterwards, the client got 409 after 8.5 s, and a new name was let in after 16 to 18 s.

**Closed by [the second limit](../decisions/two-disk-limits.md).** A backlog past `--disk` is now refused by nobody, so the turns, the overdraft and the rota are gone, with the tests named above that were about them.
`TestABacklogPastTheBudgetSealsNoProcessOfAClientThatChangesItsConnection` shows it. At a nearly full disk such a process is still sealed, since it cannot be told from a dead one.

An independent test posted two backlogs in each request, one of which fell ever further behind. Under `--disk-limit 2MiB` the slow one's part was saved and the other's refused, and after ten refusals the slow one got 409 `sealed`, though every request named it.
The third release saved such a request whole. The seal is kept: the process has nothing new to save, all others are refused for it, and nothing acknowledged is lost. It now takes a nearly full disk.

**Fixed for a process that every request names.** Its seal was not needed: the node can see that its next events wait for this very request. On two shards it was worse. The process's home took each refusal for a sign of life, so nobody was sealed and nothing was saved.
A refused request that names a process which the shard waits for now gets a pass, and its resend is admitted up to the ceiling. A pass ends no silence, so a dead process whose events are repeated is still sealed.
The shard moves past its laggards just short of the ceiling, while it can still admit the request with which that takes effect.
`TestAFullShardSealsNoProcessThatEveryRequestNames` shows it. The cost is that such requests can pass `--disk-limit`, as the awaited process's own events already could.
