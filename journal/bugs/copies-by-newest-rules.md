# Shards copied by the newest rules, and lost violations of those in force

A tester of the core found three forms at 70e4bbc4, each with a rule's removal scheduled for the next day.

| Steps | Reported |
|---|---|
| A shard, or one of its senders, is away for longer than `--retain` | 0 of 5 |
| A count's listed members first start | 0 of 6 |
| Workers that had closed before the rule was added run again. A plain removal, with a late backlog, did it too. | 0 of 6 |

**Cause.** The layout, which says what is copied and for whom history is kept, was that of the newest rules. The rules in force were left to the search for older rules' processes, which had three holes.
Nothing kept history or recorded losses for it. It did not list a running count's absent members. And its bookmark was in a list of names, so a name that it had passed over was not found when it restarted.

**Fix.** While rules are pending, the layout also has those in force. That alone would leave the same holes for a backlog after the date, so the search is mended too.
Every shard asks every other how far it has copied, and the answer allows for the search. Losses are recorded under the versions of their time, and a search brings them. The bookmark is in the list of streams.

**Tests.** `TestShardsCopyForTheRulesInForceWhileOthersArePending`, `TestAShardKeepsWhatAnotherHasYetToCopyForARuleThatEnds`, and `ferry/ended_test.go`.

**Cost.** A shard without a quorum now holds back expiry in all the others, until they near their limits. Before, only in those that it copied from.

**A wrong turn.** At first every shard also waited for its partners in every other, and asked each 5 s. Shards with nothing in common then kept about 12 s more, and a quick load took a folder to 1.03 times `--disk`.
A shard now waits only for homes that some rules need, and asks as often as its history expires.
