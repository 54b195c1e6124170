# A reader that had `waited` was placed too late

An independent test of the clients found three ways. No release had `waited`.

- **A replica restarted meanwhile.** It answered with its end at its start, and the furthest answer counted, so `watch --after now` missed 18 of 30 violations.
  Now a replica that was in step at that moment has the last word. One whose disk holds frames from after the moment offers no place at all (`TestAReaderThatWaitedMissesNothingOfReplicasThatRestartedMeanwhile`).
- **A shard split meanwhile.** The reader was always put past the split. Now it is only if the new shard had decided something by then (`TestAReaderThatWaitedMissesNothingOfAShardThatSplitMeanwhile`).
- **With no fault,** verdicts of the next 50 ms were skipped, since a replica noted its end only once a tick. It now does so before each entry (`TestAnOutsetTellsApartTheEntriesOfOneTick`).

A test of the fixes found two more. Verdicts that silence had decided after the last frame were still skipped, so the ticks since that frame now count too (`TestAReaderThatWaitedMissesNothingThatSilenceDecidedBeforeARestart`).
And a new shard with no verdicts yet was held back by an absent parent, so one that was running at the moment also puts the reader past the split (`TestAFollowerFromNowIsNotHeldBackByAnIdleShardsAbsentParent`).

**Cost.** If every replica restarted or moved meanwhile, the reader gets all that the shard keeps. One look at the verdicts' bounds for each entry.
