# A backlog that fed itself

An independent check took all nodes down for 30 s, under a million changes a second with uneven rates and a hub. For two minutes afterwards the cluster saved at a tenth of its capacity, and verdicts were up to 120 s late.

The slow phase was exactly the outage's own events, with the judge busy throughout. No bounds order those events, so each match takes a causal search, and dense messages make it a long one.

**The searches kept too much.** A predicate [remembered](k5-dragged-search.md) each long search, with a fence for every process that it had met. The next search read each fence's event, to check it. A pair's matches are far apart,
so those events had left memory, and the fences only grew in number and age. Copying and reading them was half of the searches' time, and the rate fell from 650,000 to 300,000 events a second as the backlog aged.
A search is now kept only if the HLCs of the next targets will not rule it out anyway, and a fence that the target's HLC rules out is not read. `TestTheWalksOfAnOutageReadNoHistory` shows it.

**The SDK's window went by the delay alone.** It was a quarter more than an acknowledgement took. With a slow disk or network a process gained almost nothing on real time, however idle the nodes.
With a wait for its turn the window grew for no purpose, until the node's queue was full and refused it. An acknowledgement now says whether its frame waited for its turn. If so the window shrinks, and if not it grows to eight times the delay.
`TestABusyProcessCatchesUpOnABusyCluster` and `TestTheWindowOfAProcessThatIsLevelShrinksHoweverLongItWaits` show the two. A program that is built with an earlier SDK keeps the old window.

**Frames were admitted by their last event.** A quiet process's whole outage is one frame that ends now, so it came after all that its neighbours had done. A frame of a backlog is now as old as its first event,
which `TestAFrameOfABacklogIsAsOldAsItsFirstEvent` shows. That alone did not shorten the recovery.

These are single runs of the first finding's load, on three nodes of two cores, on a busy machine.

| Build | Events saved a second, of the outage | Latest verdict | Current after | Changes refused |
|---|---|---|---|---|
| Before | 650,000, falling to 300,000 | 70 s | 146 s | 1.7M |
| With the searches mended | 1.1M, but 450,000 for 8 s while senders were apart | 31 s | 46 s | 0 |
| With the window too, in two runs | 0.8 to 1.5M | 28 and 26 s | 43 and 36 s | 0 |

With nine towers at 10,000 changes a second, a round trip of 200 ms and an outage of 15 s, the window alone took the time to be current from 51 s to 7 s.

What is left of the first load is [a judge that is short of cores](late-under-load.md): it makes 45,000 searches a second that the verdicts need, of 115 events each.

**Failed attempts.** A window of nearly four times the whole delay was worse, at 125 s: the wait in the node's queue is part of that delay, so the window fed on itself. The same up to 750 ms gave no clear result.

**Cost.** One bit of an acknowledgement, and an HLC in each fence of a checkpoint.
