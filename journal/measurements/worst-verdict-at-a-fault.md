# The worst verdict when a node fails

## The problem

The aim is 100 ms when a node is killed and 200 when it is frozen, or 150 and 300 on a network. `bench --profile failover` gave up to 293 and 282 on loopback.
[Between machines](between-machines.md) one verdict took 1.8 s, while its reader's node lagged.

We logged to one timeline each fault, change of leader, applied entry, move of a client, resent frame and slow verdict, and read the worst case of each phase.

| Wait | What the trace showed | Change | Its gain alone |
|---|---|---|---|
| An election took 60 ms, not 5 | A replica that was lately outpaced [gives a head start](../decisions/patience-with-a-leader.md), and any that has just come back was outpaced. Often nobody could use it. | It yields only to a follower that says it is fit, and not to a shorter log. | A frozen leader on loopback: 274 and 264 ms before, 153 after |
| Resent frames waited 2 to 4 more flushes | On a network they need a [closing measurement](../decisions/closing-measurement.md), and a new connection got cues only after five batches. | A coarse resend is answered with a cue. | A kill with `--network`: a median of 265 ms without, 172 with |
| A survivor accepted nothing for 30 ms | It stopped after about 6 of its 100 new clients. Linux was doubling its table of open files past 256, which waits for every core. | The table is grown at the start. | In a loop of `dup`, each doubling took 28 to 32 ms. |
| One survivor got up to 170 of the 200 clients | Both were unready during the election, and the first to be ready won. Verdicts need both judges, so the overloaded one set the pace. | Clients are not told of the first 30 ms without a leader. | A freeze with `--network`: a median of 285 without, 252 with. A kill: 154 and 172. That is within the noise. |
| Readers and senders stayed with a replica that lagged | It asked the others only after a barrier was 100 ms late, and compared 300 ms later. | A busy replica asks every 40 ms. Readers are served from another at 75 ms behind, and senders are turned away at 300. | See below |

## A replica that lags

Six busy loops shared the two cores of the main subscriber's node, for 3 s of a 6 s `tidewell` run. Builds alternated. No node failed, so the other changes play little part.

| ms | p99 | Worst |
|---|---|---|
| Before | 843, 741, 576 | 977, 954, 697 |
| After | 156, 254, 213 | 276, 350, 334 |

| Sign of lag | Verdict |
|---|---|
| A committed batch of verdicts that the judge has not reached | It is free and exact, but blind to a slow disk or link, where the batch itself is late. |
| The others' applied entries | Kept for senders. With one node down, no verdict is saved before the slower judge has it, so moving readers would only add load. |
| **The others' released verdicts** | Chosen for readers |

Senders get more patience since their frames are acknowledged without the judge, and a move costs a resend.

## All together

The worst verdict of each phase, in ms, in alternating runs of 27 s on 14 cores. A star marks a leader. The host was short of CPU in the first runs. Nothing was missed, wrong or uncertain.
The new build still had the longer flush that is described below.

| | Killed | Frozen |
|---|---|---|
| Before | 325\* 126 146\*; 168 412 168\*; 92 52 139\* | 230 248\* 283\*; 244\* 212\* 232\*; 206\* 200\* 145 |
| After | 101\* 161 74\*; 81\* 83\* 92\*; 70 89\* 80\* | 142\* 159 184\*; 195\* 163\* 153\*; 170\* 154\* 146 |
| Before, `--network` | 248 193\* 700\*; 281 1,334\* 283\*; 164\* 179 246\* | 1,604\* 340 515\*; 859 336\* 436\*; 504 411\* 336\* |
| After, `--network` | 146 678 425\*; 139 180 144\*; 121 215\* 146\* | 315\* 252 245\*; 281 250\* 280; 246 262\* 219\* |

Longer runs of the final code all met busier hosts, and **missed the aims in most phases.** They have no old build beside them.

| Host | p50 | Killed | Frozen |
|---|---|---|---|
| Shared, 42 s | 28 | 112 128\* 110\* | 187\* 231\* 247\* |
| Shared, 60 s, with fault tests on the same disk | 33 | 139 173 105\* | 434\* 183\* 245\* |
| Its cores waited 188 s for the host in a run of 50 s | 39 | 91\* 110\* 157\* | 281\* 192\* 302\* |
| The same, `--network` | 86 | 221\* 285\* 344\* | 1,169\* 363\* 534\* |
| They waited 310 s | 41 | 91\* 88 140\* | 450\* 300\* 363\* |
| The same, `--network` | 94 | 170 193 213\* | 1,579\* 2,193\* 2,142\* |

With 783 s of waiting, both clusters fell over 10 s behind, so the referee counted 1.1M and 1.3M violations as missed. None was wrong.
The first row was traced. The kills themselves cost 79, 108 and 81 ms, and the freezes 187, 189 and 246. The other peaks came as the node returned.

## What did not pay, and wrong guesses

- **A longer flush as soon as a failed node's clients arrive.** The pacer takes some 300 ms to react, and once even shortened the interval at a fault, as the dead node's wish went with it.
  But with `--network`, the median of nine kills was 172 ms with the change and 146 without, and of nine freezes 252 and 248. It was not timed alone on loopback. It is in [experiments](../../experiments/flush-at-an-influx).
- We suspected the SDK's stretch after a silence. It came into force on 2 links in 18 faults.
- We suspected the loss of the dead node's clock as a reference. Resent frames kept their bounds of 3 to 5 ms.
- No timeout was shortened. A sender leaves a frozen node after 70 to 145 ms, by the flush interval, and a reader after 120.

## What is left

- **The survivors' spare CPU.** A judge that is half busy needs as long again to work off a stall. With `--network` it is nearer three quarters.
- **A second fault before the first node has caught up.** Verdicts then wait for that node's judge: 480 and 612 ms in two traces. Runs this short provoke it, since catching up takes two or three times the outage.
- An election waits for the more patient of the two followers, up to 120 ms after a leader has had stalls.
- Each reader of a trailing replica fetches its own pages from another, which costs both nodes CPU.
- On a network, frames wait about 25 ms for the lost node's clock probe. That overlaps with the clients' move.
- Nodes that share one disk stall together. Syncs of 130 ms, on a disk that other work was using, gave one run 1.7 s.
