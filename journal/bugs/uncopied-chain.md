# A chain through another shard's relay counted as agreement

**Found by** an independent test of the fixes to chains of messages, as a lead beside [the expired chain](expired-chain.md).

**How it showed.** On four shards, a relay held a message for 20,000 events, and the chain showed that one clock was 50 ms slow. The pair was `clear`, and a true overlap lay in that time. One shard gave `uncertain`. No expiry was needed.

**Cause.** There were two. A predicate that has not begun has no undecided time, so the relay was copied only 8,192 events back. And a search that came to the start of that copy took it for expired events, which an earlier search would have covered.

**Fix.** A relay is copied from a second before the event that is asked for, if that is older than the undecided time, and from a second before that time if its HLC was dragged. A search that still comes to events that were never copied leaves doubt, which later rules inherit.

A test of that fix found two more ways: only a later run of the relay was copied, or the receiver itself was copied from after a receipt that its home could not follow. Both now leave the same doubt.

**Tests.** `TestAChainIsNotAgreedWhereItsRelayWasNotCopied`, `TestAChainIsNotAgreedWhereOnlyALaterRunOfItsRelayWasCopied`, `TestACopyThatJoinsLateInheritsAChainThatItsHomeCouldNotFollow` and
`TestARelayIsCopiedFromBeforeAnyChainThroughTheEventThatIsWanted`.

**Cost.** A relay's first copy may be a second longer.
