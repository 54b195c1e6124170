# `poll` said that a cluster with no quorum was saving again

A tester found it at 29ccf4dc. The empty request that fetches a ticket needs no quorum, and its success was taken for a save.
The message now needs a saved event, of each stream that was held up. It costs nothing.

`TestOneShardsOutageHoldsUpNoOtherTargetAndIsNotCalledOver` shows it.
