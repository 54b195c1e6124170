# A lone node's short pause leaves a gap among right clocks

A tester found it at 3c558244, in 3 runs of 3. It is open, and has no test yet. 29ccf4dc does not have it.

A lone node's clock stands for 20 ms, with an epsilon of 100 ms and a measured HTTP sender that posts every 3 s. Then 1.9 s become a `gap`. No violation is lost.

The next two batches get ranges 3 s wide. By the code they count as blind, so each violation turns the time before it into a gap. Nothing has been tried.
