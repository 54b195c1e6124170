# Fixed: a clock that went wrong ended the doubt of another

A tester found it, and 29ccf4dc has it too. Only an early message showed that a count's member was 300 ms slow. Its sender then fell as far behind, and the count trusted the slow member again. It reported states that never met, and called a true violation `clear`.

**Cause.** A dispute ended once its two clocks agreed, by a move of either or by a timely message. That they agree does not make them right. Sums, `for`, and a receiver that runs ahead to meet a fast sender were alike. Pairs and `all` rules were wrong too, once the second clock had come back.

**Fix.** Neither a move nor an answer ends a dispute while the sender's own evidence puts it behind, or the receiver's puts it ahead, unless the other is known to be there too. An answer that is saved before its sending is checked when that comes. A message that the clocks' own errors explained is exempt, since it hides nothing.

A new test against true time has two or three faulty clocks, of which one shows only by messages. It found false answers in 15 of 3,000 seeds for groups, and two more causes:

| Cause | Now |
|---|---|
| A slow chain from a clock that had meanwhile run ahead replaced the message's lead with less. | It keeps what was left of that lead. |
| A move the wrong way, with no step, counted as steps that undid drift. That brought back an earlier credit. | It takes steps. |

**Wrong guesses.** To limit only the credit for a move leaves the timely message to end the doubt. To check an answer as its frame is read would race with the sender's frame. The test's first stories let chains wait for seconds in a member, and one that is slower than the fault ends a chain's doubt, as documented.

**Cost.** A pair stays `uncertain` if one clock has joined the other in its error, and only one is known to have. So does a finely and a coarsely measured pair while the nodes are over epsilon off, until measurements rule out half of the lead. A frame costs one look-up for each answer whose sending is not saved. A second clock that moves by less than epsilon is not wrong, and can still hide that much.

`TestASenderThatFallsBehindTooAcquitsNoSlowReceiver` and `TestVerdictsOnBadClocksAgreeWithTrueTime` show it.
