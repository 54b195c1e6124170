# A rehearsal gave up on nobody, so a handover repeated and lost violations

**Found by** a review of the design, with two identical judges. Four members of a pattern run, and there is a checkpoint. One passes `max_silence`, and the shard is then handed over.

| Rule | Outcome |
|---|---|
| A count | 28 of 221 violations came twice, under a group that had `ended` |
| A sum | 13 of 227 did |
| `all`, if the member returned first | 7 of 298 were never reported |

**Cause.** To give up on a member ends its group and begins another. The old judge had done that, and the rehearsal had not, for fear of refusing a frame that was saved. The fence goes by a group's members, so it could match nothing.

**Fix.** A rehearsal gives up by the same rule as a judge in charge, and takes other shards' requests to seal. The log's ticks and `max_silence` decide both.
If it then meets a frame that its seal shuts out, and that the log does not list as refused, it goes back to its checkpoint and gives up on nobody. So it still loses no acknowledged frame, also among those of the last tick.

| Not chosen | Why |
|---|---|
| Record every seal in the log | The sixth release's logs have no such record, so the rule was needed anyway. |
| Fail the rehearsal at such a frame | After `kill -9` of all nodes no newer checkpoint can come, and the shard would stop. |
| Spare only that process, and try again | A full shard excuses thousands of silences, and each would cost a replay. |

**A first try** watched only for frames of the sealed incarnation. A test then lost a new incarnation's first state, which was dated within the sealed time.

**A full shard** also seals the processes that keep its history from expiring, and no rule can tell which. So the ticks now record those seals, beside the refusals. Such a tick counts as data, since earlier releases cannot read it.
Their logs have no such record, which is [a known issue](early-seal-loses-mark.md).

**Tests.** `TestAMemberThatIsGivenUpOnBeforeAHandoverChangesNoViolation`, from this release and from the sixth's own program, `TestARehearsalGivesUpOnNobodyWhomTheOldJudgeWaitedFor` and `TestARehearsalSealsWhomAFullShardHasSealed`.
