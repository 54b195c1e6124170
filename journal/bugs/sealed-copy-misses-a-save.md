# A sealed copy that was ahead could pass over its home's next events

`TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents/live_after_a_seal` hung once under the race detector, and then about once in 25 runs on crowded cores.

A home that has lost events compares a copy's last event with its own, and only afterwards finds where to read. A copy that was not sealed waited from the position of that comparison. A sealed one took the later position.
So events that were saved in between were never compared, and did not wake the session. The copy stood still until the sender's next event.

Both now wait in the same way, which removed a condition. The cause was found by reading, and confirmed by repeating the test.
