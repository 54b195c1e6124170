# Fixed: a large topology stopped all saving

Found at bc6d8532. A million edges among 250,000 processes that send nothing were applied, while an unrelated pair posted. Nothing was saved for 22 and 26 s, on four and three cores. Among 50,000 processes it was 4.4 s.

**Cause, from stack dumps of two nodes.** `Store.Stall` and `heedDrags` visit every listed process, for each stall entry and each round. So the entries that pile up during the change seem to prolong it.

**Benchmark.** `BenchmarkStallAmongListedProcesses` was a test that compared two timings. It shows that cause, and not the whole stall: a hundred such entries took 38 and 52 ms among 20,000 listed processes, and 0.4 ms among 20.

**On the new judge** members are seated and edges connected in steps, and a stall entry visits nobody. The same million edges, with three nodes on four cores of a busy machine, stopped saving for 4.0 s at the longest, in one run. `rules apply` took 25 s.

**What is left** is reading the rules. A replica parses them as it applies the entry, and a node did so about four times, for 12 of the 27 s of CPU in one profile: for the request, for its replica, after copying a checkpoint, and for its view.
To parse once, and before the entry is proposed, would end that pause. It was not tried.
