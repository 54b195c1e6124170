# Other events under the numbers that a restore lost (open)

An independent test of several shards found it. After a restore from archives of different moments, a copy may hold events that its home has lost. If an HTTP sender then saves other events under those numbers,
the copy takes them for resends, and keeps the old ones. A violation among the new ones can lie in clear time.

A copy tells its home only the number at which it stands. To notice, it would have to compare content, and its verdicts on the lost events may already be out. That was not built.

`TestACopyThatIsAheadNoticesOtherEventsUnderItsNumbers` shows it, as an expected failure.
