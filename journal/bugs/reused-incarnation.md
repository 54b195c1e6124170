# Flush returned nil for frames that were refused

An independent check of clients' records gave two short runs one incarnation, as a crash loop can. In 11 of 20 restarts `Flush` returned nil with
states unsaved, and the second run's later frames were joined to the first run's stream.

Frames are pipelined. The first got `Conflict`, a later one happened to begin at the stream's next `seq` and was saved, and the node acknowledged the
highest `seq` that was saved, whatever had been refused below it.

A lane now acknowledges only frames that are saved with none left out. And until an incarnation's first frame is saved, its later frames are not offered
to the shard: they get `Delayed`, which every SDK answers by sending them again. Both are on the node, so programs built with the previous SDK are covered.
`TestNothingIsAcknowledgedAcrossARefusal` and `TestNoFrameIsOfferedUntilItsStreamsFirstIsSaved` show it.

The cost is one more round trip, and a few resent frames, when an incarnation begins.
