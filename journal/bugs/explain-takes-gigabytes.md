# One `explain` took gigabytes

A tester found it, at 29ccf4dc, with only the read token. A process with a list of 100 KB changed another field 2,000 times a second, under `for: 3s`. With 74 MB on disk, to explain the violation took the node from 0.8 to over 3.8 GB.

**Cause.** An excerpt was bounded in events, at 20,000. An unchanged list is stored once, but each event of a trace spells it out, in several copies.

**Fix.** The predicate's excerpts also share 16 MiB, and each relay gets 1 MiB. A note says when that has cut the trace short. The same request now takes 39 MB. `TestAnExplanationOfLargeStatesIsBoundedInBytes` shows it.

**Cost.** Such a trace may not reproduce its verdict. The cited states are always read whole, so an explanation still grows with its verdict.
