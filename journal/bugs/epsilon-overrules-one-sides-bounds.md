# Epsilon proved an overlap that one side's wide bounds left open

An independent test of the core found it in random load. A measured clock on a path of up to 60 ms was slewed, beside clocks that nothing measures.
While its error was within its bounds, 38 violations of one run were `proven` whose states had been up to 17 ms apart.

The two clocks shared no reference, so the proof rested on epsilon alone, and ignored the measurement that there was. A reported `offset` was already allowed for.

A proof by epsilon must now also hold wherever a measurement that reaches over epsilon allows its clock to be. `TestAProofByEpsilonAlsoClearsTheOneSidesWideBounds` shows it.

It costs proofs on good clocks too. Between a distant measured sender and an unmeasured one, an overlap must outlast the trip one way, plus epsilon. A shorter one is `possible`.
