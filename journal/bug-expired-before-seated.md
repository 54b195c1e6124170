# Expiry gave two false clear spans

Random stories of members that come and go found both, once they also let history expire.

An `all` rule lets history go while a listed member has never reported. A member of its pattern that was waiting for its turn lost its early events so, and that time was then `clear`. It is now a `gap`, as it already was for those who were seated at the start. `TestTimeThatExpiredBeforeAMemberWasSeatedIsAGap` shows it.

A pair that waits behind an earlier version is moved on so that it holds no history. One that had already looked past a member's end was moved too, went back to that end, and then swept events out of order. It is now left where it is. Seed 25557 of `TestMembersThatOverlapAreJudgedOnceWhateverBefallsThem` shows it.

The same stories found that a late predicate skipped a return at the very nanosecond at which its time began, and lost that interval's matches. It now starts 1 ns earlier.
