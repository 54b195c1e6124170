# Archives of different moments

## The problem

Nodes were restored from archives of their own folders, of any moments, and the cluster joined them unasked. Across a split that took a ruling on lineages, a second parting,
and a child that judged its parent's lost time again, with the old judge. It still [could lose events](../bugs/late-archive-loses-events.md).
The contract now says: "Archives of the nodes' folders from different moments may be refused, with the cause and nothing changed, as long as `trust-disk` still opens the newest."

## Options

| Option | Outcome |
|---|---|
| Refuse whenever most of a shard's holders have an older roster | A lone founder's old disk looks the same, and must catch up by itself (P8). |
| Refuse always, and delete the second parting | The newest archives may lack the parent, or every copy of the child. Only a second parting opens those. A shard that starts afresh needs its gates too. |
| Never save while a ruling is put off | `TestBackupsThatRanApartAcrossASplitLoseNothing` stood still: once one holder has turned the newer nodes away, the others have no witness left. |
| **Refuse if every copy of a shard lacks a split, and part again only under `trust-disk`** | Chosen |

The refusal is made twice. A node holds back the newer roster, so its folder keeps the old one. If the roster comes through shard 0's log instead, the parent's leader declines to part.

## What it saves, and what it does not

Judging lost time again is gone. It served only a child of the second release, which dropped the verdicts that it inherited. That time is now one `gap` of lost time, from the beginning up to what the child has judged.
The nested splits' tests therefore ask that each violation is read or lies in that gap, and the shard's tests of judging again are deleted.

The rulings on lineages stay. They are what keeps a node with an old disk from overwriting, or being overwritten by, copies that ran apart, and that is P8 and P1 and not a matter of archives.

## Wrong guesses

- A replica that has yet to open knows of no shards, and so seemed to lack no split. The first version let it take the roster.
- The gap's start was first put at the parent's progress. It came out as the last half second, and the parent was blamed. The cause was the handover's fence, which cut lost time as if it were a repeat.
