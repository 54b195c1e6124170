# A backlog that feeds itself (open)

An independent check took all nodes down for 30 s, under a million changes a second with uneven rates and a hub. For two minutes afterwards the cluster saved at a tenth of its capacity, and verdicts were up to 120 s late.

It shows on three nodes of one core each at 400,000 changes a second, though there the load's own core is nearly full, and like runs differ: they took 28 and 58 s to recover. Two causes were found.

**The order of admission is fixed.** A node ordered late frames by their last event. A client that is cut off fills a frame up to 16 KiB, so a quiet process's whole outage is one frame that ends now.
It came after all that its neighbours had done, though their predicates needed it first. A frame of a backlog is now as old as its first event, which `TestAFrameOfABacklogIsAsOldAsItsFirstEvent` shows.
That alone did not shorten the recovery: one run took 68 s.

**The SDK's window is open.** In that run the senders came level, but for a part that stayed 28 s behind for 15 s while the nodes' queues were nearly empty. A process may have under way 250 ms of its history, or a quarter more than
an acknowledgement takes. Once those take 200 ms, a busy process gains almost nothing on real time, whatever the cluster could take. `TestABusyProcessCatchesUpOnABusyCluster` shows that arithmetic, as an expected failure.
That it explains all of the first finding is inferred, not shown.

A window of nearly four times the delay was worse, at 125 s: the nodes' queues filled, and clients, which change node often at that time, resend their whole window. The same factor up to 750 ms kept the senders level,
and took 39 s at 330,000 a second, but one run at another load proves nothing, so it was not kept. Try that next, on cores enough to compare, and find out why clients change node so often.
