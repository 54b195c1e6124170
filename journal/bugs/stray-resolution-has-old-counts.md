# The correction of a deposed leader's message had its old counts

An independent test of the connectors paused the leader during a message. Its successor counted more violations and resolved the episode. When the old leader woke and left
its note, the successor resolved the episode again from that note, so the last word had the old counts.

The final counts of the last 500 resolved episodes are now saved, and a correction takes them. So does one of a late resolution. `TestACorrectionOfALateMessageHasTheFinalCounts`
shows it. They add up to 35 kB to the saved state. A leader that sleeps through more resolutions than that still has its own counts repeated.
