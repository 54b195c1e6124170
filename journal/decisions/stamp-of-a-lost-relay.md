# A relay with no room marks its stamp by contradicting it

**The problem.** `Stamp` may neither wait nor fail. With the buffer and its reserve full, it named the last event, which lacks the stamps received since.
A handover through that process then looked unordered, and was reported as a `possible` violation. The docs said so, but a false alarm is a fault.

| Option | Why not |
|---|---|
| Name the next event, which will hold those stamps | It says that this event came before the message left, which is false. The event may close a state and hold later stamps, so it could refute a true violation. |
| A new flag on the stamp | It needs new versions of the stamp, the frame and the JSON, and a receiver built with an older client would drop it. |
| Name a `seq` that is never saved | Each pair that depends on it waits 5 s first, and a receiver would prefer it to all later stamps. |

**Chosen.** The stamp names the last event, with the HLC that a new event would have had. That exceeds all that was received, so the HLCs do not settle the pair, and the search reaches the stamp.
There it contradicts its event, for which the contract already gives `uncertain` with reason `relay`. No format changes. The stamp asks its receiver to save it whole, and of two stamps with one `seq` a receiver keeps the higher HLC.

**Cost.** A pair that the named event alone would have ordered is `uncertain` too. That lasts only while the buffer is twice full.

**Tests.** `TestARelayThatFindsNoRoomGivesAStampThatContradictsItsEvent`, and its like in Python.

**An independent test.** On three real nodes, with one shard and with three, eight handovers went through a relay that was cut off with a full buffer. Go and Python relays passed stamps to Go, Python and HTTP receivers, also those of the third release.
All were `uncertain` with reason `relay`, under a pair rule and an `all` rule, and handovers were `clear` again once the relay had caught up. A relay built with the third release's clients still gave 8 `possible` of 8.

**JSON between languages.** A Go program and a plain HTTP sender passed a lock back and forth, on three shards with an epsilon of 50 ms. All handovers were `clear` with JSON stamps, and `possible` without.
Of 40 odd or malformed stamps, Go and the HTTP API took or refused 37 alike. Go also takes `null` and keys in another case, and refuses the `untimed` of exports.
