# A copy that is far ahead of its restored home waits without limit (open)

**Found by** an independent test of the fix for [renumbered events](bug-renumbered-after-restore.md).

**How it shows.** Two shards were restored from archives a few seconds apart, so a copy was 1,000 events ahead of its home. HTTP senders went on from `next_seq` at 10 events a second. 8 of 15 pairs had no verdict after 30 s,
though `max_silence` was 6 s. `TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents` is an expected failure.

**Cause.** The home compares only the copy's last event, and waits until it has one under that number.

No fix has been tried. An event of the home that is later than the copy's last, under a lower number, already shows that they differ. The copy would then need a way to take events under numbers that it has used.
