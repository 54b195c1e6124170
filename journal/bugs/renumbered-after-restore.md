# Other events under the numbers that a restore lost

An independent test of several shards found it. After a restore from archives of different moments, a copy may hold events that its home has lost. If an HTTP sender then saved other events under those numbers,
the copy took them for resends, and went on from its old state. A violation among the new ones could lie in clear time.

A copy told its home only the number at which it stood. It now also gives that event's time and a hash of its state. The home sends nothing until it has an event under that number, and compares.
If they differ, the next event goes out with a gap before it and with the home's state, so that time is `uncertain` and what follows is right.

`TestACopyThatIsAheadNoticesOtherEventsUnderItsNumbers` and `TestACopyTakesUpTheStateThatWasSavedUnderItsNumbers` show it.

Up to its last event the copy keeps the lost events, which were acknowledged too, and whose verdicts may be out. So a sender that gives that same time another history is judged there by its first account.
It costs one look at each copied process on both sides when a session starts.
