# A shard that cannot reach shard 0 applied a change late

It was found while changes of rules were made to apply at one date in all shards. A shard that has its quorum goes on judging when shard 0 is out of reach. If it has missed a change,
it publishes past that change's date by the old rules. Verdicts are never withdrawn, so it applies the change only from where it has come to.

No fix keeps the other promises. Take two runs in which a shard with its quorum hears nothing from shard 0. In one, shard 0 is down, and the shard must go on publishing within 10 s. In the other, a partition parts them,
and shard 0 takes a change. The shard sees the same in both, so it publishes in both. Shard 0 in turn cannot tell that shard from one that is down, during which the docs promise that rules can change.
So either verdicts stop whenever shard 0 is away, which hides violations, or rules are frozen whenever any shard is.

A hold also lapses after 3 s, so that a node which dies while it dates a change stops nobody for longer. If that node is only paused for so long, and nothing replaces its request, the change is late in the same way.

That dilemma is real, and the last section chooses its second horn.

## What could be mended

An independent check agreed about the verdicts that are already out, and named two things that need not suffer. Both are done.

- A rule with a new name contradicts no verdict, so the shard judges it from its date, out of history. `TestARuleThatAMissedChangeAddsIsJudgedFromItsDate` shows it.
- The answer to a change names the shards that were not seen to take it.

The first needs the same epsilon, since the events of that time were labelled under the old one, and verdicts rest on those labels. It is also left out for a shard that has missed several changes.
The next of them applies late, so a rule that it had withdrawn would raise alarms for time in which it was not in force.

## The fix: a change needs every shard

Of the two promises, "rules can change while a shard is away" is the cheap one to give up. A change is rare, has an operator behind it, and can be tried again. A wrong verdict cannot be taken back.

| Option | Cost |
|---|---|
| A lease from shard 0, without which a shard does not publish | All verdicts stop whenever shard 0 is away |
| A longer hold | A pause that is longer still gives the same wrong answer |
| Every shard commits a hold, which ends only on shard 0's outcome (chosen) | A change gets 503 while a shard is away. If shard 0 is lost between a hold and its outcome, the held shards judge nothing until it is back. |

This is two-phase commit with a replicated coordinator. What took thought was the abort. A shard cannot just ask "has the version come?", since the node that dates it may be paused, and commit it afterwards. So an attempt reads the version of a key
in shard 0's store before it holds anybody, and its entry writes that key on condition. A shard that has waited 3 s has shard 0 write the key, which voids every attempt so far, takes whatever rules there then are, and releases itself.
The timer now decides only when to ask. A release names its hold by number, so a slow one cannot end a newer hold.

The shards are first asked whether they have a quorum, and the change is refused before any is held. Otherwise each retry by `rules apply` would stop the healthy shards for another 3 s. A split that begins during the holds also fails the attempt, since the child may have been forked before its parent was held.
`--without-shard N` leaves out a shard that is lost. It is then as before: a shard that runs after all applies the change late.

`TestAChangeIsRefusedWhileAShardCouldGoOnWithoutIt`, `TestAHeldShardWaitsUntilShard0SaysThatTheChangeHasFailed`, `TestOnlyTheReleaseOfTheNewestHoldEndsIt` and `TestAProposalIsVoidAfterAWriteThatHasLost` show it.

Built later: [a hold that stops only the rules that change](held-without-shard-0.md).

## An independent test

Twelve pairs changed state every 100 ms on real nodes, under one rule that stayed and one that changed. Each violation was checked against the dates of the versions. None was missed, wrong or uncertain.

| During changes of rules | Changes answered 200, and 503 | Violations |
|---|---|---|
| Shard 0's three nodes frozen for 5 s, 6 times | 7, 5 | 5,268 |
| The same for 25 s, 3 times | 4, 2 | 8,196 |
| One of them frozen for 5 s, 6 times | 9, 3 | 5,244 |
| Three nodes grown to six, with a split | 26, 1 | 768 |

The 503 during the split called the new shard out of reach, for a moment.
