# After two replacements, one crash cut SDK processes off

An independent test of shards replaced two of a client's three nodes, and killed the third. Clients that had stayed on the third were never redirected, so they knew
only the three first addresses.

A node now lists the members in its first reply, and again when they change. A client adds those that joined after it dialled to the addresses that it tries when its
own have been gone for 2 s. It leaves alone those that were members from the start, since a program may reach them through a proxy, or have left them out on purpose.
`TestFindsANodeThatJoinedAfterItDialled` shows it. Programs built with the previous SDK are not told.

The Python client had the same fault. It learns the members from a header, as `test_it_finds_a_node_that_joined_later_and_no_other` shows. `send` and `watch` still use only the addresses that they were given.
