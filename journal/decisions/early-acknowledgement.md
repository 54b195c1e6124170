# Acknowledging before judging

## The problem

A frame was answered when the machine had applied its entry, which includes judging it and all before it. Work accounts keep a costly rule from stopping the log, but
it still takes all spare time, in steps of up to 100 ms, and every acknowledgement waited behind those.

Answering at the commit is easy. The difficulty is that the judge's side refuses frames: for a skipped seq, a malformed body, a full group, or a stream that it sealed for
silence or for the disk budget. The last two depend on what predicates are waiting for.

## Options

| Option | Verdict |
|---|---|
| A replicated ledger that alone admits frames, with the judge behind it | Not built. Every replica would decode every body twice. Each seal and each forgotten name would have to become a log entry, decided by a judge that lags. Resends are compared with history, whose chunks the judge cuts, so they would wait for it anyway. |
| Check the body in the node that receives it, before proposing | Not enough. A body is valid only after the frames that were really saved before it, and another node may have saved others under the same seqs. |
| **A ledger that only predicts** | Chosen. The machine stays the one authority. The ledger answers a frame when it can prove what the machine will say, and is silent otherwise. |

The predicting ledger has no durable state, no format and no need to be deterministic, and may forget everything at any time. Each node decodes only its own frames twice.

The proof is an induction. The machine saved this key frame. Each frame since has followed it in the log, with nothing else of that process between, and passed the same
checks of its body. No silence between them was as long as the shortest that seals, and no item that could seal came between. Three cases were found by trying to break it:

- An HLC must rise above the last one, which may be older than the run. So a run that began without HLCs ends at its first.
- Another node may name a stream by a handle that this node's machine has yet to give out. Runs that are not yet confirmed are then dropped.
- It must be the run's first frame that is confirmed. A later one can be saved after other content under the first one's seqs.

A fuzz test gives about 90,000 frames, some of them faulty, to a ledger whose machine lags. With two directed tests, it fails for each of ten single omissions from the ledger.

## What it gained

One HTTP sender saved an event every 10 ms to three nodes of two threads. Beside it, 200 processes sent 10,000 changes a second, with or without the rule
`[a.l0, a.l1].exists(l, l in [b.l0, b.l1])` over their pairs. Times are for one save, in ms, from runs of 8 s on a heavily loaded machine, so only large differences count.

| | Without the rule, p50 | With it, p50 | p99 |
|---|---|---|---|
| Before | 3.4 to 6.8 | 22 to 43 | 76 to 1,132 |
| The ledger alone | 3.3 to 8.5 | 12 to 20 | 87 to 106 |
| The ledger, and the judge on one thread of the two | 3.7 | 3.1 | 18 |
| The ledger, and two spare threads while a backlog lasts (kept) | 3.8 to 4.3 | 5.1 to 6.9 | 18 to 20 |

The ledger alone was expected to be enough. But the judge's workers held every thread, and Go preempts them only every 10 ms, so each hop of Raft waited. Taking a thread
from the judge would halve it on two cores. Spare threads cost up to 5% near saturation ([latency.md](../measurements/latency.md)), so they are added only after a second of backlog.

The ledger takes 2.9% of a node's CPU on `tidewell`, half of it for bodies. It makes no verdict earlier. [Fixed widths](frames-as-columns.md#the-ledger) later took the bodies to 0.8%.

## What still waits

First frames, resends, and streams that pause for over 2 s wait for the judge. So do frames that the backlog queue holds, which is all of the SDK's once 2 MiB are
unjudged. That queue paces senders by the judge's answers on purpose, to keep them side by side ([catching-up.md](../measurements/catching-up.md)). The judge's lag is now measured, and
refuses past 1.5 s, but it has not replaced that queue or the pacer. Whether it can depends on a backlog becoming as cheap to judge as live traffic.
