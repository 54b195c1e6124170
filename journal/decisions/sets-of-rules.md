# Teams' sets of rules

## The problem

A second team applied its own file to a shared cluster. That deleted the first team's two rules and 13,817 edges, and printed only
`4 rules, 1 edge`. No earlier version could be read, and an alert could be routed only by its rule's name.

## Where a set lives

| Option | Why not, or why |
|---|---|
| Each set has its own versions in the log | Dates, pending changes, restores and the judge's eras all rest on one line of versions. Every one of them would need a second index. |
| The command reads the whole, merges and writes it back | It needs no change of the nodes. But a plain `PUT`, or an older command, would still delete everyone's rules, and no token could be held to one set. |
| Sets are written as YAML comments, which old nodes skip | It needs no wait in an upgrade. But an old node that takes a `PUT` would drop them silently, which is the very bug. |
| **One file, in which a rule names its set; the node merges** | Chosen. The log, the checkpoints and the judge do not change at all. |

A set's topologies are stored as `SET/NAME`, and its default one as `SET/`. A slash was already legal in a topology's name, so a name belongs
to a set only if that set has a rule, and a merge that would make an old name ambiguous is refused.

## Two applies at once

The node merges into the newest version that it knows, and commits only in place of that version. On a conflict it reads the rules
again and merges again. Merging at the control shard's leader would save those retries, but the size of the whole must be surveyed on all shards
before the entry, and that happens at the node that was asked. A refusal is also tried again if the node's copy proves to be old.

## While a change is pending

The first design missed pending changes. A new version replaces a pending one. So a merge into the newest would have made another team's change,
dated for tonight, apply now, and a merge into the one in force would have dropped it. The second design refused the other sets meanwhile. A team's token could then stop all others, with a date in the next century.

| Option | Why not, or why |
|---|---|
| Tokens may not postpone | It takes away a feature, and an admin's pending change would still stop every team. |
| A queue of pending versions | Right in every case. But copying, clock limits, status and restores all assume that only the newest is pending. |
| The node applies the set, and then the pending change again | A crash between the two drops that change silently. |
| **Both versions in one entry** | Chosen. Shards see a pending version replaced, and another postponed, as they could before. |

If the pending change comes due before that entry is proposed, only the later version is made.
**Two changes still cannot both be postponed,** so a token can deny others `--from` until an admin applies its set again.
At first each of the two versions was also checked for size as it was applied. Had a pattern's group passed its limit in the milliseconds since the survey, the second would have been refused alone, and the pending change gone. Now only the first is.

## Settings

Epsilon is the cluster's. A set's file that states another is refused, and not ignored: a team whose clocks are worse than the cluster
declares would get false proofs. The command sends a file with all its defaults spelt out, so the node cannot tell a default that was stated
from one that was not. It takes both to ask for nothing.

## Labels

Alertmanager knows an alert by its labels. If they were looked up at each message, an edit would leave the old alert firing for a day, and
a removed rule's resolution would match nothing. So they are fixed at an episode's first message and saved with it. That is why they are limited to
512 bytes: 3,000 open episodes then add about 2 MB to the saved state. Annotations identify nothing, so they are looked up, and not saved.

## Old nodes

The fifth release cannot read the new keys, and would stop at such a version. So their first use asks every member a call that only
this release answers. Later changes do not ask, or a dead node would block them.

That release refuses unknown parameters of a `PUT`, so a dry run cannot become a real change there. It ignores those of a `GET`, so the
client checks that the answer names the set and version that it asked for.

## Earlier versions

Shards already kept them, for `explain` and for shards that were away: 256 versions within 256 KiB, and large ones whole within 1 MiB.
With 13,817 edges that was only the last two or three, which is less than "while their history is kept".

We meant to store each topology once, by its hash. But the usual change of large rules adds a tower, and so makes a new topology. So each version is kept as its difference from the next, compressed, in a list of its own that no shard's judging reads.

| Each change of 13,817 edges (450 kB) | Bytes a version | Versions in 2 MiB |
|---|---|---|
| 6 edits | 103 | About 15,000 |
| 500 scattered edits | 3,550 | 580 |
| A new topology | 97,000 | 21 |

These are from `TestFormerVersionsAreRecalledExactly`. The bound is by size and not by age, since the list travels with each new version. So 22 wholly new topologies within the kept history still lose the oldest, and a hash would do better for two that alternate.
Reading rebuilds each version on the way, so the list also ends at 8 GiB of sources: 270 versions of a million edges. Versions that an earlier release replaced are kept as before.
