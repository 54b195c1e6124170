# Replicas that were damaged in different files did not heal

An independent test of the operator's tools flipped a byte in a different verdict file on each of three replicas, after the log had expired. Every file had two sound copies, yet reads failed on all nodes.

A replica with any bad file lent nothing. It now names that file in its offer, and a damaged peer that has the same file takes the rest. A lender that closes its machine for its own repair finishes its loans,
or three that borrow at once would cut each other off. One bad block needs no peer at all, since it is [mended from parity](damage-stops-shard.md).

`TestMembersThatAreDamagedInDifferentFilesRepairEachOther` shows it, with files that have no parity.
