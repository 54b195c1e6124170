# An `all` rule missed overlaps when the nodes' time was off and one sender was far away

An independent test of the clocks set the nodes 50 ms fast, with one sender near and one 40 ms away. A pair rule found every overlap of 10 ms, and an `all` rule none.

A coarse clock's labels are corrected only as far as its range demands, so the two senders' labels lay a trip apart. The search looked back four epsilons in
labels. It now goes by labels only where bounds tie them down, and otherwise by readings (`detect/wide_places.go`). Retention keeps as much more history.

`TestAGroupFindsOverlapsWhoseLabelsLieFarApart` shows it. The fix costs six more skylines for each `all` rule.
