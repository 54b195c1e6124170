# A copy that was far ahead of its restored home waited without limit

**Found by** an independent test of the fix for [renumbered events](renumbered-after-restore.md).

**How it showed.** Two shards were restored from archives a few seconds apart, so a copy was 1,000 events ahead of its home. HTTP senders went on from `next_seq` at 10 events a second. 8 of 15 pairs had no verdict after 30 s,
though `max_silence` was 6 s.

**Cause.** The home compared only the copy's last event, and waited until it had one under that number.

**Fix.** The home now also looks for its first event that is later than the copy's last. It sends from there, with a gap and its own state, and the copy takes that as a new run under numbers that it has used.
The copy checks that the event is later than its last and is not the one that it has under that number, so neither a second session nor a resend from before a clock was set back is taken twice.

A pair's remembered chain of messages goes by numbers. A lost event's chain would have ordered every new event under a lower number, and hidden their violations, so such an incarnation uses none, and walks each time.

`TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents` and `TestAMessageFromALostEventHidesNoViolation` show it. On six processes, with a copy some thousands of events ahead, 6 of 7 violations were reported before, and 7 after.

## A copy that was sealed

A review found that the fix passed over a copy which had been sealed or closed, while its home was put back to before that. The copy took nothing until the sender had passed its numbers.
It is now compared as any other, and its new run begins as a restart does. `TestASealedCopyGoesOnOnceItsRestoredHomeHasLaterEvents` shows it.

If the sender goes on right after the sealed copy's last event, no number is used twice. The copy then joined at the home's next chunk, and had a `gap` for up to 8 s more.
If the two agree on that last event and the next frame is a key frame, the copy now makes the memo from its own events and goes on at once. `TestASealedCopyGoesOnRightAfterItsLastEvent` shows it.

Every HTTP request begins a key frame. An SDK may go on with another kind, which cannot be read without the chunk before, and that still left the `gap`.
The home now cuts each frame anew as a key frame, up to the sender's own next one. `TestASealedCopyGoesOnBetweenKeyFrames` shows it.
Meanwhile the copy would misread the sender's frames. So it notes in its checkpoint that a key frame is due, and asks again for those that come as they were sent.
