# Last events filled all disks, with no refusal

A tester found it, at 29ccf4dc. 700 listed processes each sent 100 states of 1 KB, to volumes of 64 MiB. The disks filled, and events, reads and `retire` got 503.

**Cause.** Last events are charged against only half of the limit, so the shard refused nobody before its ceiling. There it kept trying to expire. That copies a step's last events forward before the step is freed, and a step was larger than the reserve.

**Fix.** Every byte counts towards nine tenths of the ceiling. An expiry rests after copying a 64th of it, so that a checkpoint can free the originals, and does not begin if its copies cannot fit.
What is on its way to the log is bounded by the room that is left, since the shard refuses only once it has applied what fills it.

`TestLastEventsFillNoDisk` shows it. In the tester's case, process 564 now gets 429, and reads and `retire` work.

**Cost.** Refusals begin a tenth sooner. A shard that is mostly last events takes new ones slowly, since it copies them all to free each step.

**What remains.** If the present processes' last events do not fit, everyone is refused until some are retired or there is more room. Those hold states that rules may yet cite.

**The fix stopped a node with 16 shards.** A tester gave it 128 MiB, of which last events took up to 98. It refused for good, where 29ccf4dc had taken the load. Each shard had room to copy 0.9 MiB, and needed 5.5. The old code had used the others' free space, a shard at a time.
To drop the check filled the disk instead, since all 16 then copied in stints, side by side. Ticks now say what the other shards can lend, and a copy within that is made at once. `TestAShardBorrowsItsNeighboursRoomToExpire` shows it.

Two wrong guesses were faults too, and are mended. A shard had its node's whole budget while the others were empty, so its first step was over half of its history (`TestABudgetThatShrinksAsTheHistoryGrowsExpiresLittleOfIt`). And each shard's segments were sized for the whole volume.
