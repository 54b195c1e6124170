# A judge that joined a process midway could panic

**Found by** running the stories of a takeover from the fifth release with 24 seeds in place of 4.

A member's first events had expired, and its first state was still in force. An `all` rule judged the moment at which that state began, asked for the member's clock then, got none, and used it.

**Fix.** Where a track has no event at or before a moment, the clock of the interval's opening event stands in. A pair's clipping had the same gap, by reading, and has the same fix.

**Test.** `TestAMemberIsJudgedFromAStateThatIsOlderThanItsKeptEvents`.
