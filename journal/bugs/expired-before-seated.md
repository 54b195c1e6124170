# Expiry gave false clear spans

Random stories of members that come and go found three, once they also let history expire.

An `all` rule lets history go while a listed member has never reported. A member of its pattern that was waiting for its turn lost its early events so, and that time was then `clear`. It is now a `gap`, as it already was for those who were seated at the start. `TestTimeThatExpiredBeforeAMemberWasSeatedIsAGap` shows it.

A pair that waits behind an earlier version is moved on so that it holds no history. One that had already looked past a member's end was moved too, went back to that end, and then swept events out of order. It is now left where it is. Seed 25557 of `TestMembersThatOverlapAreJudgedOnceWhateverBefallsThem` shows it.

A late member of a large group began quiet, though its partners' history of that time was gone. A pair that was then raised took the oldest event that was left for its place, and called all before it clear. That time is now a `gap`. Seeds 1364 and 2369 of `TestAGroupOfAboutSixteenKeepsItsOrderThroughChurnAndChanges` show it.

The same stories found that a late predicate skipped a return at the very nanosecond at which its time began, and lost that interval's matches. It now starts 1 ns earlier.
