# Checkpoints changed after a release, with no new version

**Found by** reading the first commit after the sixth release. It added a section and eight fields to the judge's checkpoint and questions, and changed verdicts, while the judge stayed version 7.
A folder of that release would have been misread, and two releases' replicas would have judged one log differently. No test read that release's checkpoints.

**Fix.** The judge is version 8, and a shard's state 11. All that a judge saves has one format number, `serial.Seventh`, and each new field is read only from that on.
The sixth release did not note who had heard from whom. So any chain of messages is taken to be possible from an event before the upgrade. To assume that for good would have made every long walk `uncertain`.
Its recorded answers did not say whether a clock is measured, so each is read as the answer to both questions.

**Tests.** `TestTheSixthReleasesSavedFoldersAreTakenOverWhole` opens 16 folders that the release left. `TestAJudgeThatDiffersFromTheSixthsHasAHigherVersion` pins its verdicts.
`TestTheLastThreeReleasesAreUpgradedUnderLoad` upgrades its real program in turn, after `kill -9` and from a backup, on one shard and on three.
