# A redirect that could not be followed was retried for ever

An independent test of the clients reached the nodes by other addresses than the advertised ones, and cut the link between two leaders. A program that fell back to the node
that had redirected it stayed there, since a redirect did not count as being turned away.

It now counts, so the program tries another node. That test's programs all saved again, the slowest after 15 s. `TestLeavesANodeWhoseRedirectLeadsNowhereNew` shows it.
