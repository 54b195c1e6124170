# A return at a tied time repeated a violation

An independent test of members that restart found that an old violation came again, citing a start after its end, if a member returned in the millisecond in which its partner's state began.

The new pair swept the partner's opening again, and matched it with the old incarnation. Its floor then replaced that interval's start with the new incarnation's.

A return no longer sets a floor, and the new pair passes over the matches that were made. `TestAReturnRepeatsNoViolation` shows it.
