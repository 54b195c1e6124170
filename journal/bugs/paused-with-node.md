# A process that woke with its node was placed too early

The docs listed this as a trade for delay. Two VMs on one host are paused together, one with a Go SDK process and one with its node. Both wake with stale clocks, which agree.
Until the node's next probe, up to 10 ms later, frames got bounds that were wrong by the whole pause, and so could prove what never happened.

A batch waited for a probe only if its client was nearer than some reference. But nothing tells another VM on this host from another machine.
Every batch now waits, unless all references share the node's kernel, in which case none could tell.

`TestProcessFrozenWithItsNodeThoughItSeemsElsewhere` shows it. The simulation of clocks now asks the real `View.Suits`. It also had to take waiting batches in order, and to answer with their
time of arrival, as a connection does. Without that its bounds were several times too wide.

**Cost.** On a cluster of several machines, verdicts on Go SDK processes come about 10 ms later. With the wait forced on one busy machine, 60 towers took 34 ms at the median against 25 ms, in one run each.
The bounds and the use of cores were the same. It was not measured between real machines.
