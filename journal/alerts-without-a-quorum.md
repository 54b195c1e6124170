# Alerts when the monitor itself is in trouble

## The problem

Only the leader of shard 0 sent alerts, and each told Alertmanager to lapse after four repeats. So four minutes after a quorum was lost, the on-call engineer was told that every violation had resolved, and nothing said that the monitor was blind.

## Options

| Option | Why not |
|---|---|
| Any node repeats the open episodes from its own copy of the store | A node in a minority cannot tell that the others go on. It would fire again what they have resolved, once a minute, for as long as the cut lasts. Nor does it help when all nodes are down. |
| Only a new alert, "no quorum" | The false "resolved" still goes out beside it. |
| Only Prometheus rules, as before | A webhook user has none. |
| **Episodes lapse after a day, and each node reports its own troubles** | Chosen. |

The lapse was never how an episode ended: a leader saves an episode before it tells of it, so a successor always resolves it. It only cleans up after a cluster that is destroyed or restored, and that now takes a day or a silence.

Troubles are labelled with their node. With one label for the cluster, the first node to recover would resolve the alert of one that is still cut off. They are in no log, since the log may be what is wrong.

# A receiver whose URL changes

Progress was saved under a hash of the whole URL. A new password made a new receiver, which started at the oldest verdict, and paged again for every violation that was kept.

Leaving the password out of the hash mends only that case: tokens also stand in the path and the query. Keying by host and position among the flags gives one receiver another's cursor when the first of two is removed, which can skip violations.
So the keys stay as they were, and each kind and host has a list of those that it has had. A new one goes on from the newest that is no longer given. A secret that changes in the very restart that upgrades is still a new receiver, since the list starts then.
