# Nodes that were far apart took each other for frozen

**Found by** a lead from a test with 150 ms of delay each way between nodes.

**How it showed.** On six processes behind delaying proxies, with idle cores, violations across shards came up to 22 s after their events. The first rules took 11 s to be saved, and each election took three terms.

**Cause.** Four limits took the network to be quick.

- An idle link pulses seldom, and was taken for quiet 200 ms after it was woken. Its quick pulses take a round trip to begin, so calls were cancelled, healthy peers were suspected, and copying started again.
- A quick call had 500 ms. One that had to dial first never finished, and so never left a connection for the next.
- After 250 ms of a call, another checked on the replica. It was cancelled when the first ended, which closed its connection, so most calls had to dial.
- A first ballot lasted 60 to 120 ms, and a leader gave up a handover after 260 ms. It then took more entries, so its heir lost the election.

**Fix.** A link measures its round trip, from a count in its pulses. Each of those limits allows for that, and is as before for a near peer. Leaders that are far from their followers are no longer moved only to spread them.
`TestAFarPeerIsNotTakenForQuietWhenItsLinkWakes`, `TestAFarReplicaIsCheckedOnOnlyOnceItCouldHaveAnswered` and `TestTheLeadIsHandedOverInOneTermOnASlowNetwork` show it.

At that distance, pairs are now reported within 5 s of being saved. An `all` rule over a pattern with no `size` waits 5 s for more members, and took at most 7.8 s in five runs.
What is left is a sum of round trips: to copy, to commit, to have a second replica vouch, and to fetch a page.

**Cost.** A far peer that freezes just as its link wakes is noticed one round trip later, and a call that hangs there is checked on, and given up, five later.
