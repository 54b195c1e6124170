# An episode whose leader died while sending it fired for ever

An independent test of the connectors killed the leader as a webhook took an episode's first message. The episode was saved only after delivery, so the successor opened it
under another id, and nobody ever resolved the first. The documents admitted the new id for waits and for several shards, but not that.

The leader now saves its episodes before it tells of a new one, so the successor sends the same again. `TestAnEpisodeKeepsItsIDIfItsLeaderIsLostWhileSendingIt` shows it.
The cost is one more write to the log before such a message.
