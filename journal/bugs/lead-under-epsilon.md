# A lead of under epsilon was dropped

An independent test of the clocks ran a plain sender 4.8 ms fast beside a client that was measured 4.5 ms slow. Pairs that never coexisted were `proven`,
and true violations `clear`.

`ahead` kept a lead only if it passed epsilon by itself. It now keeps any, and epsilon applies only where two clocks are compared. A partner's reported
offset now counts in that comparison, as its measurement does.

`TestALeadCountsWhateverItsSize` shows it. No cost is known.
