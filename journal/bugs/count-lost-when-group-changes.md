# Fixed: a count's violation vanished when a bystander joined or left

A tester found it, at 29ccf4dc. The alert resolved, history had a hole, and `status` dated the violation in 1677.

Each set of members is a predicate, but one search serves them all. `regroup` reset its fields by hand and forgot `count.standing`, so the witness passed for published. It is now cleared. A checkpoint of that release may hold a stale one, which is dropped if the predicate has published nothing.

The witness is now cited at each change, which made [bulky witnesses](crowd-cites-its-square.md) matter for counts too. `TestAGroupsVerdictsAgreeWithTrueTime` shows it.

The oracle rejected the fix. It dropped empty spans before it looked for repeats, and so did not see that the predicate had ended in between. It now looks first.
