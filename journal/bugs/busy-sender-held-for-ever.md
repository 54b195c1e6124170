# A busy measured HTTP sender got no verdict

An independent test of the clocks wrote an HTTP sender as the docs say. It made an event every 2 ms, and posted what it had as soon as its last
request was answered, from 3 ms away. Every event was acknowledged, and no verdict came at all.

A frame whose range is wider than half of epsilon waits for one that was made after its acknowledgement. The node knew what had been acknowledged only for events that
followed the newest answer, and this sender never made one. Its floors never advanced either. A ticket now recalls two earlier answers, with how many events were sent
after each (`refclock/footing.go`). So every event gets floors and an `acked` from a recent answer, however long the sender's backlog.

Two other ways were considered. Releasing a frame once a later one's floor passes its ceiling is unsound, since a floor also advances with the sender's own clock, which
is the one in question. A time limit would turn slow acknowledgements under overload into `uncertain` spans.

`TestASenderWhoseEventsAllPrecedeItsNewestAnswerStillShowsWhatWasAcknowledged` shows it. The cost: a ticket is up to 1 KB longer when a request holds very many processes, and
tickets from before the upgrade count as none, which leaves one request unmeasured.
