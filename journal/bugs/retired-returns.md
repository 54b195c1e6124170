# A retired process was a member again in a shard that copied it later

An independent test that checked a record of requests found it, and so did one of several shards. Dead workers were retired, and an `all` rule
over their pattern was added later. It gave no verdict for an hour.

A copy had a process's frames, but not its seal, so the process joined the group with a silence of zero. Now history that is read for another
shard is followed, in the same entry, by the process's *standing*: that it has left and when, or how long it has been silent.
Asking the home after a second of silence would also have ended the wait. It was not chosen, because it dates the departure differently in each shard,
and every sender with slow heartbeats would cause questions.

`TestARetiredProcessIsNoMemberOfAShardThatCopiesItLater` and `TestACopyIsAsSilentAsItsHome` show it. It costs one look at the home for each 128 histories.
