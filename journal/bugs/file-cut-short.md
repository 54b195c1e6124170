# A file that was cut short kept its replica closed

An independent test of the operator's tools took one byte from the end of a lone node's old verdict file. The shard never ran again, though a zeroed block was mended at once.

A start reported a short or missing file as damage to the whole checkpoint, so no mend was tried. The replica could not open, so it lent nothing either: three that had each lost a different file never repaired each other.

A start now fills what is missing with zeros, and names the file. From there it is damage like any other. The mend counts the last block from the file's end, so it recovers any loss of up to 4 KiB.
`TestALoneNodeMendsAFileThatIsCutShort`, `TestAFileThatHasLostUpToABlockAtItsEndIsMended` and `TestMembersThatStartWithDifferentBadFilesRepairEachOther` show it.
