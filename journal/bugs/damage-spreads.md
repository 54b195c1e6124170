# A refill copied a peer's damage, and one flipped byte could destroy a shard

An independent test of the operator's tools flipped a byte in one replica's verdict file, and then gave the other two nodes new disks, one after
the other. Both copied the bad file and said that they were ready. The next read of verdicts made all three delete their state, for good.

There were three causes. A checkpoint's files were lent as raw bytes, and only the manifest was checked. The scrub read only the log. And a replica
deleted its checkpoint as soon as it met damage or began a copy, before any replacement existed.

The manifest now has a checksum for each file, taken as the bytes are written. The lender and the borrower both check it, and so does the scrub.
A copy is made beside the old checkpoint, and replaces it only when whole; files that are the same and sound are not copied. A damaged checkpoint
is discarded only if the log still begins at its first entry. The checksums follow the manifest's old fields, so the earlier binary can still be put back.

A related lead held: after a split, one half could shred a shared file that the other was still lending, and the lender took the short read for
damage. It now counts that only for a file that its checkpoint still lists.

`internal/testbed/sim/damage_test.go` has the tests, beginning with `TestARefillCopiesNoDamage`.

It costs a checksum of what is written, up to 4 MB/s more of reading, room for the files being copied, and one reading of the files at the first
start after an upgrade. Damage from before that start gets a matching checksum, so only reading its record finds it.
