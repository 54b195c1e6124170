# Open: a large topology stops all saving

Found at bc6d8532. A million edges among 250,000 processes that send nothing were applied, while an unrelated pair posted. Nothing was saved for 22 and 26 s, on four and three cores. Among 50,000 processes it was 4.4 s.

**Cause, from stack dumps of two nodes.** `Store.Stall` and `heedDrags` visit every listed process, for each stall entry and each round. So the entries that pile up during the change seem to prolong it.

**Test.** `TestProcessesThatATopologyOnlyListsSlowNoEntry` shows that cause, and not the whole stall: a hundred such entries took 38 and 52 ms among 20,000 listed processes, and 0.4 ms among 20. Try the million edges again before closing this.
