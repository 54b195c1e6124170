# A split took its gate from a judge that was then overruled

Forcing [a remark in the design](../decisions/saved-verdicts.md#what-is-left) showed it, in one replica's state machine and not on real nodes. A replica whose judge had found 409 verdicts split, and was then overruled by the 803 that were saved. It still said that its own verdicts began after 409. If it was the replica that was asked, that became the new shard's gate.

**Fix.** The gate is taken only when two replicas give the same (`node/birth.go`). To move it at the overruling would not do, since it may have been asked for by then.
A restored parent that parts from its child again had the same fault, and now waits until another replica has its digest.

`TestAGateNeedsTheWordOfTwoReplicas` and `TestTheNewestVerdictIsSecondedOnlyByAReplicaThatHasTheSame` replace `TestAnOverruledReplicaInheritsJustTheSavedVerdicts`. That asked the faulty replica itself for the right count.
It cannot know that, and is outvoted and copies a checkpoint. Both new tests give the answers themselves, since a replica that differs stops serving within 0.3 s, and no test of real nodes can aim a split at that.

**Cost.** A split ends only once a second replica of the child serves, which its verdicts need too.

**Wrong guess.** The first try always wanted two, and a split then never ended beside one replica of each release. `TestASplitThatOnlyADeadJudgeMayHaveMadeWaitsUntilANodeGoesBack` showed that.
One is now enough just where it [saves verdicts alone](../../docs/limits.md).

A second reader checked the new tests. They cover the rule, but feed it answers: no test splits a shard with a real faulty judge.
