# A shard that cannot reach shard 0 applies a change late (open)

It was found while changes of rules were made to apply at one date in all shards. A shard that has its quorum goes on judging when shard 0 is out of reach. If it has missed a change,
it publishes past that change's date by the old rules. Verdicts are never withdrawn, so it applies the change only from where it has come to.

No fix keeps the other promises. Take two runs in which a shard with its quorum hears nothing from shard 0. In one, shard 0 is down, and the shard must go on publishing within 10 s. In the other, a partition parts them,
and shard 0 takes a change. The shard sees the same in both, so it publishes in both. Shard 0 in turn cannot tell that shard from one that is down, during which the docs promise that rules can change.
So either verdicts stop whenever shard 0 is away, which hides violations, or rules are frozen whenever any shard is.

A hold also lapses after 3 s, so that a node which dies while it dates a change stops nobody for longer. If that node is only paused for so long, and nothing replaces its request, the change is late in the same way.

`TestAShardThatGoesOnWithoutTheFirstAppliesAChangeFromItsDate` shows it, as an expected failure.

## What could be mended

An independent check agreed about the verdicts that are already out, and named two things that need not suffer. Both are done.

- A rule with a new name contradicts no verdict, so the shard judges it from its date, out of history. `TestARuleThatAMissedChangeAddsIsJudgedFromItsDate` shows it.
- The answer to a change names the shards that were not seen to take it.

The first needs the same epsilon, since the events of that time were labelled under the old one, and verdicts rest on those labels. It is also left out for a shard that has missed several changes.
The next of them applies late, so a rule that it had withdrawn would raise alarms for time in which it was not in force.
