# Fixed: a slow bystander and a silent member hid the others' violations

The true-time test found it in 2 of 3,000 seeds: one violation was never reported, and one was 2 s late. A bystander whose offsets put it 50 ms behind had heard from a member that was then cut off.

**Cause.** Any other member might have begun an early chain through the silent one, so the count blamed them all. The retrial reports only what needs the member that returned.

**Fix.** If the receiver is known to be slow by the whole lead that such a chain can have, only it is blamed. It costs nothing. Seeds 1996 and 2003 of `TestAGroupsVerdictsAgreeWithTrueTime` show it.
