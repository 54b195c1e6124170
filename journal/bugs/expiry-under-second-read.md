# A chunk that expired during its second read gave a raw error

**Found by** `TestReadersRunBesideExpiryAndRestarts`, once on a busy machine: "entry 152 has no bytes 3 to 12".

**Cause.** Events are read without the shard's lock, so a read can lose its chunk to expiry, a move or a restart. It then looked the chunk up again and read once more, but passed on whatever that second read said.
A reader that met two such changes in a row got an error of the log in place of `expired`. That the test met a restart and then an expiry is inferred, and was not traced.

**Fix.** A failure stands only once a new lookup leads to the same places.

**Test:** `TestAChunkThatExpiresDuringItsSecondReadIsCalledExpired`.
