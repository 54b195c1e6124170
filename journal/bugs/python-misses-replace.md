# The Python client did not follow a node that was replaced

An independent test of the clients gave it one node's address and a heartbeat of 1 s or more, and replaced that node. The client never saved again. `send` and `watch` had had the same two faults.

It heard of the members only when it saved events, and took a list without its own node for a proxy's. It now asks each second while it is idle, and trusts the lists once any has had its node.
`test_it_hears_between_rare_heartbeats_that_its_node_is_replaced` shows it. It costs one empty request a second, where heartbeats are rarer than that.
