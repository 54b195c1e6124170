# After a restore of several shards, predicates across them stopped

Independent tests of the operator's tools and of several shards both found it. Nodes are backed up one at a time, so a shard's copy of a process
can be newer than that process's home. The sender then resent its events in other frames. The frame in which the copy ended was dropped as a
duplicate, the next was refused for skipping, and the home offered the same frame for ever.

The home now cuts such a frame at the copy's end, and the importer asks again whenever a duplicate had a new end. A relative was found by reading:
if the process began a new incarnation instead, the home sent its history from the start in every round, and never got further than one reply holds.
It now goes on from the first event after the copy's last, whether or not it has that one.

`TestACopyGoesOnInTheMiddleOfAResentFrame` and `TestACopyThatIsAheadGoesOnWithTheNextIncarnation` show both. The fix costs nothing measurable.
A sender that puts other events under the lost numbers is still not noticed by a shard that holds the lost ones.
