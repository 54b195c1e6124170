# One good look put off a node's own alert

**Found by** a tester, as a lead. A shard that cannot write [may seem well for a moment](own-alert-flaps.md). Each such look started the 30 s of `--alert-monitor` again, so the alert could come late or never.

**Cause.** The hold of 4 s applied only to troubles that had been sent.

**Fix.** It applies to all. `TestAMomentsReliefDoesNotPutOffATroublesAlert` shows it.

**Cost.** Brief troubles add up, if no two looks in a row find the node well.
