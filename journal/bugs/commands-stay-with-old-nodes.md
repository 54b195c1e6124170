# `send` and `watch` did not follow replaced nodes

A reading of the clients found that both used only the addresses that they were given. Once those nodes were replaced, a long `send` failed and `watch` showed nothing more.

They now take up the nodes that join, as the Go and Python clients do: `send` from the answers to its events, and `watch` from the status that it polls.
`TestItGoesOnWithANodeThatHasReplacedThoseItWasGiven` shows it. Only the commands do so, since the benchmark and the fault check aim at single nodes on purpose.
A `send` that has nothing to send from before a node joins until all that it knows are gone does not hear of it.
