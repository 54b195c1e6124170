# A slow message ended doubt between clocks whose coarse bounds had not moved

**Found by** the benchmark. With `--spread 14ms --delay 2.5ms`, whose clocks break epsilon, about 0.6% of the true violations had no verdict though the nodes were current.

**How it showed.** It shows with 200 towers too. Each miss that was examined lay in `clear` time on a `declared` basis. Its readings were over epsilon apart, and the pair's range was 10 ms wide or more, so bounds alone showed no skew.
But in most of them a message between the two had arrived over epsilon early, within the second before.

**Cause.** Any later message that was not early ended that doubt, though it had only been slower. And if bounds showed the skew at the time of a message, the message was forgotten, and the next slightly wider frame ended the doubt.

**Fix.** Between measured clocks, neither ends a dispute while the pair's coarse range is centred above nine tenths of epsilon (`track/lasting.go`). A fall by half of the message's lead still does, so that a lopsided path leaves no doubt for good.
The frames' estimates would tell better, but doubt hides violations, and an estimate must not.

**Tests.** `TestASlowMessageEndsNoDoubtWhileCoarseBoundsStayWhereTheyWere` and `TestAnEarlyMessageStillCountsOnceBoundsAreTooWideToShowItsSkew`.
With 200 towers on a busy machine, 24 of 2,774 were missed before, and 6 of 2,910 after. These are single runs, and that with 997 towers was not repeated.

**Cost.** The uncertain time in that load rose from 21% to 43%, and so fewer violations are reported. Clocks that are spread evenly over 14 ms put 41% of pairs over epsilon apart.

**What that left.** The five later misses that were examined had a skew within 0.5 ms of epsilon. One had no early message before it. The other four had, so the evidence was there. By reading, two wide frames had moved the range's middle enough to end the doubt.
A lopsided path hid the skew in the same way, and a predicate that began after a slow message did not inherit the dispute.

**Second fix.** Where the range is centred no longer matters. A later message ends the dispute only once both ends of the range have fallen by half of the lead, or the range rules out that skew.
The answer is kept, so the doubt ends with the fall even if no message follows. A receiver keeps the last early message of each sender, for new rules and for shards that begin to copy it.
`TestSkewJustOverEpsilonStaysInDoubtAfterASlowMessage`, `TestARuleThatBeginsAfterASlowMessageInheritsTheDoubt`, `TestTheDoubtThatASlowMessageLeftOutlastsItsEvents` and `TestACopyThatJoinsAfterASlowMessageInheritsTheDoubt` show it.

**Its cost.** A clock that comes back to just within epsilon stays in doubt while its bounds are coarse. Its evidence is that of a clock which stayed, on a path that changed by a millisecond or two.

**Limits.** A dispute keeps the bounds of its message's time, since an independent check noted that their expiry ended the doubt (`TestALopsidedPathEndsNoDoubtOnceTheMessagesBoundsHaveExpired`). If they were never seen, were held up, or are over eight times as wide as its lead, they cannot show a fall. The range must then be centred on at most half of the lead, which a lopsided path can fake.

**Chains.** A review of that fix noted that a receiver forgot an early chain once a slow one had answered it. A rule that was added after its events had expired called the skewed time `clear`, and so did a shard that began to copy the receiver.
A measured receiver now keeps each origin's answered chain as it does a direct message. A dispute that has outlasted its answer also no longer ends at an event beside which the sender's have expired.
`TestANewRuleInheritsTheDoubtOfAnExpiredChainThatASlowOneAnswered` and `TestACopyThatJoinsAfterASlowChainInheritsTheDoubt` show it. It costs up to two records in the checkpoint for each origin and receiver that a chain has shown skewed.

**Very wide bounds.** A tester showed at 29ccf4dc that a path of 50 ms out and 80 ms back did fake it: 19 of 20 true overlaps were `clear`. The width of the bounds no longer matters, and they must fall.
See `TestASlowMessageEndsNoDoubtUnderVeryWideBounds`. Two tests of chains without times demanded `clear` after a slow chain under bounds of 200 ms that had not moved. Their receiver's bounds now move by the lead.

**Bounds that were held up or never seen.** There a centred range still ended the doubt, as `TestASlowMessageEndsNoDoubtThatAHeldUpFrameBegan` shows. That last use of the middle is deleted, and the limit above with it.
Such a doubt may now outlast a slew that mends the clock, until steps undo it, or bounds are narrow or rule the skew out.

**Second opinion on clocks of which only one is measured.** The limit holds for `clear`: the unmeasured one may have been slewed right while its path changed by as much, whatever is known of the other. It does not hold for proofs, which are [a bug](slow-answer-restores-proofs.md).
