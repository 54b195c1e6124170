# 162 generated upgrades on real clusters

Each story has 4 to 6 processes and two relays that send over HTTP for 26 s, under twelve rules of every kind. Members are late, silent, restarted, joining and leaving around the upgrade.
Three nodes of an earlier release are upgraded, and the verdicts are held to true time and to a twin that ran this code throughout. The upgrades were node by node, after `kill -9`, from a backup, after a split, and just after a change of rules.
Most came from the sixth release, 18 from the fifth and 4 from the fourth. Three stories ran at once on two cores, on four builds in turn as faults were fixed.

No story had a missed violation, a false proof, a violation in `clear` time, a verdict out of order or one that changed.

| Complaint | Traced to |
|---|---|
| A count's or sum's witness came twice, in the twin too | [A fault of the judge](../bugs/flood-hides-owed-witness.md). After its fix, no twin repeated one under the same rules. |
| The same, in 2 of the last 102 stories, after the handover | The sixth release had forgotten the witness, or not noted whom it cites. That is fixed too, and both stories then passed. |
| The same, in 5 of those | The sixth release itself had published the repeat. For one of them, on three shards, that is inferred from when the member came back. |
| Time that the twin has as violated is a `gap` | A late extension covers it, which the checker did not read at first. In one story the sixth release had cut a late stretch short before the upgrade, and one of 20 ms was not traced. |
| Such time is `clear` | A late member had joined a pattern's group in one cluster and not yet in the other, so the predicates differ. |
| A count's stretch has a second, late verdict | A late member shows that it began earlier. The twins do the same. |
| A count over a pattern has a `gap` after a restore | That is as documented. |
| `skewmon_verdicts_total` was one too high, once | Not traced. The sixth release had split that cluster. |
| Two stories gave no result, and one applied its change of rules late | The cores were overloaded. The two passed when run again. |

The load was light, and no story used the Go SDK. The model load was not upgraded.
