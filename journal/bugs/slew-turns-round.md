# Bounds missed the true offset where a fast slew turned round

An independent test of the Go SDK found it. Up to 16 of 55,000 events lay outside their bounds, by up to 0.4 ms.

**Cause.** During a fast slew each event reads the steady clock. Two readings under 240 µs apart differ too little to show the slew, so it was taken to have ended, and its turn could fall between two readings.

**Fix.** Only readings at least 1 ms apart end a slew. `TestAFramesRangeHoldsASlewThatTurnsRound` shows it.

**Cost.** Events read the steady clock for up to 1 ms longer.
