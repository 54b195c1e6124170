# The Go client reported no trouble while every node was silent

A tester found it by freezing all nodes, which is how a sender's own partition looks. `Status().Err` was nil for 40 s of 40, and `Close` named no cause. Python said so after 1 s. 29ccf4dc has it too.

**Cause.** A silent node is left only once another is ready. Until then the link kept its session, and `link.status` read only the last reply's `Ready`.

**Fix.** The status asks the session. A node that has been silent for a second more than the client's patience is named in `Status().Err`, and in the errors of `Flush` and `Close`. That second keeps an ordinary failover from showing as trouble.

**Test.** `TestStatusSaysSoWhileEveryNodeIsSilent`.

**Cost.** `Status` reads the clock while an answer is awaited. Sending is unchanged.
