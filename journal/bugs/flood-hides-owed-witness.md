# A count or sum repeated the witness at either end of a member's silence

**Found by** generated upgrade stories on real clusters, in 7 of 40. An earlier test had seen "a sum's violation came twice in an upgrade" once. The twin that was not upgraded did it too, so the upgrade was a wrong guess.

**How it showed.** A witness stood as a member fell silent, or as the count took that member in again. It came a second time under `RULE/via/MEMBER`, and counted twice.

**Cause.** [The record of witnesses](../decisions/one-record-of-witnesses.md) kept the newest 64 that cite a member whose time is to be judged again. A busy member's backlog gives the main pass hundreds of those in the second before the late pass begins.
They pushed out the few that a late pass can find again.

**Fix.** A witness takes one of those places only if it began in time that is to be judged again. Each has 8 bytes more in a checkpoint.

**After an upgrade** one of 70 further stories still had a repeat, and no twin did. The sixth release had already forgotten that witness, since it kept only the 64 newest that adjoin any doubt.
So when its checkpoint is opened, the witnesses that stood as each silent member fell silent are read from the saved verdicts, through the index by time (`shard/sixth_witnesses.go`). That is done for up to 64 members, and not for expired verdicts.
Another story still repeated one after that fix. Its checkpoint had the witness, but that release did not note whom one cites, so the next 64 pushed it out. Those now stay while any member is owed.
Its test showed one more way: a busy member shared its bit of the names with a silent one, and its witnesses took the places. Now a silent member keeps only those that began before its silence.

**Tests.** `TestAWitnessAtTheEndOfASilenceIsReportedOnceHoweverManyFollow`, `TestAWitnessThatTheSixthReleaseHasForgottenIsNotRepeatedForALateMember`.
