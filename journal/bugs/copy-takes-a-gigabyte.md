# Copying history between shards could take 1 GB at once

The project's own docs listed it. A reply read one chunk of each of 128 processes side by side, and a chunk of large states has 8 MB, though the reply holds only 4 MiB.

A chunk's size is known from its index before its frames are read. A group of reads now shares 32 MiB, and a process that finds that used waits for the next round.
`TestAReplyReadsLittleMoreHistoryThanItHolds` shows it. With ordinary states nothing changes.

The same entry said that a folder can outgrow `--disk`. One cause was [uneven replicas](disk-budget-uneven.md). The other stays: the last events of present processes are kept
whatever the budget, since verdicts need them and refusing events would free none.
