# A version that listed a process which never reported stopped its rule

It was found by reading how the versions of an `all` rule wait for each other. One that listed a mistyped name beside its pattern was replaced by a correct one, and the rule published nothing more until the next change.

A version that lacks a listed member is retired when it is given an end, but only if it is running then. One that was queued behind an older version, or that a late member started again, waited for the name for ever, and so did all behind it.

The search now retires itself whenever it has an end and lacks a member, and starts again if that member comes. An upgrade frees any that is stuck. `TestAVersionThatListsAStrangerHoldsUpNoLaterOne` shows both ways. It costs nothing.
