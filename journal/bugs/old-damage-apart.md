# Replicas that were damaged before an upgrade never repaired each other

An independent test of the operator's tools flipped a byte in a different verdict file on each of three replicas, and then upgraded. Every file had two sound copies, yet verdicts could be read from no node.

[Such a file is given a wrong checksum](old-damage-spreads.md). A borrower keeps its own copy of the lender's bad file only if both have the same checksum, so it refused every offer.

That file now gets no parity either, which marks its checksum as unknown. A borrower that has a file of the same name and size holds the copy to its own checksum, and writes that into the copied checkpoint.
`TestMembersThatStartWithDifferentBadFilesRepairEachOther` shows it.
