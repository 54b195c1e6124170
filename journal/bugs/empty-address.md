# `cluster replace OLD ""` drained the node

It was a lead from an independent test. A change is an address to add and one to drain, and an empty one meant that there was none.
`cluster add`, `drain` and `replace` now refuse an empty address. `TestAChangeOfNodesRefusesAnEmptyAddress` shows it.
