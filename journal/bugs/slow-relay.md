# A relay with a slow clock was copied from too late

An independent test of the shards gave an unmeasured relay a clock that was a minute slow. From another shard it hid a chain that showed skew, so states that never coexisted were `proven`. It also left true
violations `uncertain` for good.

A relay's copy skips ahead to the time that is still undecided, and that time was looked up on the relay's own clock. `Track.Preceding` now takes an event only if its measurement, its HLC or its
arrival puts it before that time. A first version had no use for HLCs, and so skipped nothing of a trace that was posted late.

`TestARelayIsCopiedFromBeforeTheUndecidedTimeWhateverItsClockSays` shows it. The cost: an unmeasured relay whose HLCs are dragged ahead is copied from 1 to 2 s further back.
