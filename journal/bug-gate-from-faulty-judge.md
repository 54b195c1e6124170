# Open: a split takes its gate from a judge that is then overruled

Forcing [a remark in the design](saved-verdicts.md#what-is-left) showed it, in one replica's state machine and not on real nodes. A replica whose judge had found 409 verdicts split, and was then overruled by the 803 that were saved. It still says that its own verdicts begin after 409. If it is the replica that is asked, that becomes the new shard's gate.

**Left to try.** Accept a gate only when two replicas give the same. To move it at the overruling would not do, since it may have been asked for by then. No fix was built.

`TestAnOverruledReplicaInheritsJustTheSavedVerdicts` shows it.
