# A chain's doubt was lost when its events expired while they were being copied

An independent test of the fixes to chains added a rule on four shards, with `--retain 2s`. Of 15 pairs whose clocks a chain had shown to be 50 ms apart, 3 to 8 were `clear` for good, and had false proofs. There were two causes.

- The relay's copy began after its part in the chain. The wait for it then ended, and its doubt with it, unless the receipt had expired by then. No change of rules was needed.
  Such a wait now leaves the doubt that a lost relay does. `TestADoubtOverARelayLastsIfItsCopyBeginsTooLate` shows it.
  A first fix had the predicate look at the receipt again. On a cluster the receipt often expired just before that.
- The receiver was copied whole, after the origin's events had expired. The pair took the oldest of those that were left for the first that could begin a chain, and searched for none.
  It now passes over that time and then reviews it, as an `all` rule does. So it does if the origin's copy begins later. `TestAChainCountsThoughItsOriginsEventsExpiredBeforeItsEndWasCopied` shows it.

The cost is `uncertain` for such a pair until a message or a measurement shows that its clocks agree.
