# An `all` rule called an outage clear, if its last member was busy

An independent test of the judge had one member save 300 events within the clocks' difference, and then tell another. Nine seconds of outage were `clear`. Without the message they were only `possible`.

An interval was followed until it passed one other start, and for 256 events more. That last event was then taken for its close against all the other starts.

An interval that the limit has cut is now followed on until it passes every start, before anything is concluded (`judgeAll`). Postponed witnesses go the same way. `TestABusyMembersIntervalIsFollowedPastEveryStart` shows it. Only a witness with such a member costs more.
