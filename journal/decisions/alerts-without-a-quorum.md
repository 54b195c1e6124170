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

# An independent test

| On real nodes | Result |
|---|---|
| Two of three killed for 75 s, with a real Alertmanager and repeats of 15 s | Both violations went on firing. `no-quorum` fired 2 s after its wait, and resolved with the quorum. |
| Six nodes, with the leader of shard 0 cut off from all of shard 1 | Shard 1's violations alerted in 1.6 s. The node said that they could not, so its summary now allows for the others. |
| `Retry-After: 7`; a comma by flag, by variable and through `up`; a rolling restart | As documented |
| A node started 42 s before `cluster add`, or left running after a drain | **It paged,** and the drained one would have without end. So would the first node of a new cluster, if the others were slow to start. |
| A secret changed, and then changed back | **Two resolved violations fired again.** The old URL went on from its own old state. Leaders with either secret can also take turns in a rolling restart. |

A node that is no member now reports nothing. The cost is that an emptied node whose peers are all dead is silent, as it would be if it were dead too.
A predecessor now leaves its host's list once its state is copied, so a URL that returns is a successor like any other. [Two URLs that change at once](../bugs/receivers-swap-states.md) both take the fuller state.

# A limit: a forgotten name raises `lost-events`

A Go sender returns after long, and says that its events up to N were acknowledged. In one run they were saved and judged, and the name was later forgotten. In another, all disks were put back to copies from before its first event.
The record of forgotten names is bounded, so after enough other names both clusters hold the same about this one: nothing. Only the second run lost events. To stay silent would hide that loss, so both alert.

**Second opinion.** Agreed only if nodes have restarted since that sender's last acknowledgement. To put a disk back takes a restart, so nodes that have all run since then can rule out the second run. The alert is then needless, though its words are true.
