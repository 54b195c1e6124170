# A new rule in another shard forgot an expired early message

An independent test of the clocks let the events of an early message expire, and then added a rule that paired its two ends. With three shards a true violation was `clear`, and with one `uncertain`.

The summary of such messages stayed in the receiver's home, and a copy that joined later got only the chunk's memo. The home now adds the disputes that are open at that
place, direct or by chains, and whether the offsets are belied (`track/bequest.go`).

Putting them in every memo was considered. A chain may be found after its chunk was written, and a hub with a slow clock would repeat hundreds of them every few milliseconds.

`TestACopyThatJoinsLateInheritsTheDoubtOfAnEarlyMessage` shows it. No cost is known.
