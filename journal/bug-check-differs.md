# `check` on exported events differs from the cluster (open)

The project's own record listed the ways, and each still shows. These tests are expected failures:

| Test | Cause |
|---|---|
| `TestCheckDoubtsTheTimeOfASecondHolder` | The second holder's events were refused, so no export has them. `check` calls that time clear. |
| `TestCheckGoesOnWithoutARetiredMember` | A retirement is no event. `check` keeps the member with a gap, and misses an `all` rule's violation by the rest. |
| `TestCheckCitesTheWitnessesThatTheClusterDid` | The cluster cannot wait for a restart, and cites a member's earlier run. `check` sees the next run, and cites only that. Both witnesses are valid. |

The first two need new kinds of line in the format of events, which was not attempted. [A late relay's proof](bug-late-relay-proof.md) is a fourth way.
