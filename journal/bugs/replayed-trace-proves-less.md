# `check` proved less of a replay's trace than the run did

**Found by** an independent test of the lab.

**How it showed.** With `bounds: 0s` and steps of the clocks, a trial had 22 proven violations, and its trace 7. The rest were `possible`.

**Cause.** `check` withholds the proofs by epsilon of a process whose message came early. It looks for those only in frames that its parser has marked, and the simulator's come from no parser.
The first guess was wrong: that frames from a file say that more follow.

**Fix.** The simulator's unmeasured frames are searched too, so the run has the trace's answer. It is the safer one, since such a message shows that epsilon was broken.

**An option that lost.** `check` could excuse a message that its receiver's own steps account for, and so keep the 22. But a step back may as well have set a fast clock right, and the sender is then fast too.

**Cost.** A run with no bounds, whose clocks break epsilon, has fewer proofs.

**Test.** `TestCheckProvesAsMuchOfAReplaysTraceAsItsRunDid`.
