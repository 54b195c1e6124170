# Copies on the new judge

## The problem

A shard on [the new judge](new-judge.md) could copy another's process only from its first event. It was told of no seal or contest,
an `all` rule over a pattern did not wait for other shards, and forgotten members left no lost time. Each of those could give a wrong answer.
The ferry also used 17 types of the old judge, and five mechanisms that the new one lacks: questions, hearsay, deadlines, stand-ins and renumbering.

## One way to go on: at a memo

A page's head has the state in force, the labels and the clock. So a copy may begin, skip ahead or resume at any key frame that comes with one,
and the home makes one for any key frame by decoding the frames before it. What lies between is a hole. It is a gap for a member,
and a walk that may need one of its events lacks it for good, as if it had expired. That replaces five kinds of foreign memo.

| Option | Why not |
|---|---|
| Begin in a gap, until the next state | A process that only beats would never be known. |
| A stand-in event for expired time | It needs a seq that no stamp can name. One label beside the memo does the same. |
| Fill a hole later | History is in the order of positions, and expires so. |
| Renumber a copy that is ahead of its home | A page is read back by its seq, which would then name two events. |

A copy is ahead only after a loss of disks. It now has a gap until its home passes its numbers, or its process restarts.
The old judge reported the violations of that time. The contract lets "archives of the nodes' folders from different moments" be refused, and a gap is the safe side of that.
The first version dated that gap by the home's newest event after the reading, and so covered events that came in between. A test showed it.

## Only the home seals

The importer first gave up on a copy by its own clock, and lengthened a listed member's gap each second. If the ferry stalls while the process returns at home,
that gap covers events which are acknowledged. So it now takes the home's label, and has each longer gap committed at the home first. That costs two entries a second while a listed copy is dead.
A copy that still comes after its time has expired cannot be refused, so that time is published as lost.

## Hearing the other shards

The old roll counted each member's events, and an answer lasted 3 s. Now a rule says how far it would go, the importer copies all that the homes have, and that one label is committed.
No answer needs a lifetime, and a new leader needs no special case. A rule that has ended is dropped on the same word, once the homes have agreed to refuse any process that begins before its end.
Timers in each shard could not do that: a home may not have the rule, or may have been down.
With a full disk, expiry once passed the front of a rule that waited so, and the rule was then judged without a member. A rule's expiry now stops at what it has yet to search.

## Relays

A relay's copy can only grow forwards, so it must start before all that is undecided. With the 5 s that a search for a proof may go back, an idle relay skipped 118 of 40,000 events in a test.
It now starts one greatest reach before, or 5 s more while a predicate may yet begin. So a chain over half a second old can prove a violation on one shard, and leave it `possible` on several.

A lease is renewed only while a candidate lacks the relay, and no longer by each walk through it. Runs of `scale` on four shared cores of a busy machine, with no wrong or missed verdict:

| Events applied for each one sent, with heartbeats | bc6d8532 | New |
|---|---|---|
| 240 towers, 4 shards | 1.60, 1.60 | 1.63, 1.59 |
| 120 towers, 3 shards | 2.01, 2.00 | 1.81, 1.83 |

Questions are gone. They had also kept long copies away during a pause: a new relay is now copied from the start of the wait. `recovery` was not measured on several shards.
To ask again, a home would run `cause.Walker` from a `core.Want`, and the answer would be one more input. Nothing else depends on relays being copied.

## The end of a listed member

What begins just after a partner's `last` waited 5 s, and the last span until `max_silence`. Every test that sends a trace and reads its verdicts failed, even on one shard.

| Wait for a return | Result |
|---|---|
| None | A restart 1 ms later had its violations dated 18 ms late, and the oracle failed. |
| 1 s | The same for a restart that is saved late. Two crowds of the true-time tests failed. |
| **1 s for a file or a backlog, and 5 s for a live sender** | Those pass, and a read waits for the second. |

Spans stop at the member's end until it returns or is sealed, and no gap is widened back over a clean end.

## A wrong guess

Several shards were slower than bc6d8532, and the ferry was the suspect. It took under 3% of a node. One shard was as slow: the judge never dismissed its workers, which spun for 48% of the time.

| One shard, 48,000 events a second | Cores for each follower | p50, ms |
|---|---|---|
| bc6d8532 | 0.64 to 0.67 | 8 to 10 |
| Before | 0.94 to 1.04 | 15 to 24 |
| Dismissed after each step | 0.73 to 0.76 | 10, 17 |
| And brief bursts not shared (not kept) | 0.68 to 0.71 | 12, 13 |
