# The sixth release's frames got new dates when they were read again

**Found by** comparing labels with that release's, after [another change of dates](queue-sets-clock-adrift.md) had hung a shard in an upgrade.

**How it showed.** Of 2,000 generated streams, 77 had other labels. All had an `offset` and unmeasured frames. No hang was seen from these, but none was looked for.

**Cause.** Labels are worked out whenever a page is read, and checkpoints hold them. [Keeping an offset contradicted](contradicted-offset-lapses.md) also changed how its events are dated.

**Fix.** A follower that an earlier release saved is marked `Lapses`, and dates by the sixth release's rule until its incarnation ends. While a contradiction stands, its offset still proves nothing.
A change of rule at the next page would come sooner, but the pages after the last checkpoint may already be in history with the old dates.

**Cost.** Such a process's false offset can hide its violations as it did before, until it restarts.

**Not covered,** by reading. An incarnation that begins after the old release's last checkpoint, or on a new shard that copies it to an old one, has no mark. Its dates differ only if its offset is contradicted and lapses in that time.

**Test.** `TestTheSixthReleasesFramesKeepTheirLabels` holds the labels of 6,000 streams to the digest that release gives. It fails with either change of dates.
