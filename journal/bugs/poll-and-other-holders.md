# `poll` misjudged two other holders of its name

Both were found by comparing it with the Go and Python clients.

**It took a name at once from a younger run that was given up on.** It read `sealed` as closed. But such a run begins again when it hears of its seal, and would then have stopped for the older poller.
`poll` now keeps its states and watches for a minute, while its other members go on. `TestAYoungerHolderThatWasGivenUpOnHasAMinuteToReturn` shows both outcomes.

**It took another writer's events for its own.** After a 410 it released its states up to `next_seq`, even if it had never made that many, and so dropped each new state in silence.
It now stops, as the others do. The row for 410 in `TestAllSendersTreatTheAnswersAfterAnOutageAlike` shows it.

**Second opinion.** The senders' table is as strict now that its Go sender flushes in the background. It demands the same errors, and the new wait only fixes the order that it had before.
