# After going back, the next upgrade stuck and changed the cluster's identity

A tester found it, at 26c569c8. A backup of 29ccf4dc was restored with the new tool, and run on 29ccf4dc. At a later upgrade the first new node never became ready. Once the others followed, a running client got 421.

**Cause.** The restore marks the roster `unstarted`, so that [the first start draws an identity](second-restore-same-identity.md). 29ccf4dc ignored the mark and left it there, so new nodes took the cluster for one that had never run.

**Fix.** A restore leaves out `roster.spare`. Any release then stores the roster again at its first start, and an old one drops the mark, which it does not know.
`TestAnyReleaseStoresTheRosterAgainAtItsFirstStartAfterARestore` guards that. The tester's run on both binaries now passes.

| Also considered | Why not |
|---|---|
| Draw no identity for an old release's backup | Two restores of it would share one again. |
| See from the shards' files that the node has run | A new node that stopped before the draw looks the same, and a node may hold no shard. |

**Cost.** A roster that is damaged before the first start has no spare. Restore again.
