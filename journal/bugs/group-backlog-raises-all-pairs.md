# A backlog in a large group raised all its pairs

A tester found it at 29ccf4dc. Half of a `pairs` rule's 1,000 members were cut off for 15 s, at 10,000 changes a second. Hundreds of violations came up to 40 s late, and a node went from 0.2 to 1 GB.

The join's registry keeps closed intervals for 2 s. A member that came back with older ones could not be told whom it had overlapped, so all its pairs were raised: 375,000, which each read those 15 s.

Such a guest is now in arrears, and is not published past them. The join reads the group's history once more, a window at a time and for all such guests together, and raises the pairs that meet there.
The rule pays for it. A window's index lasts for one step, so the only new state is two labels for each such guest.

| On three shared cores | Over 10 s late | Latest | A node's memory |
|---|---|---|---|
| Before | 453 | 39 s | 976 MB |
| After | 0 | 1.5 s | 470 MB |

To keep intervals for as long as a member is silent was not tried. It would only move the limit, and one dead member would fill every checkpoint.

`TestMembersThatReturnWithABacklogRaiseOnlyThePairsThatMayMatch` compares the violations with true time. Its 120 members ran about 4,000 pairs at once, and now under 500.
Its first form showed no difference: the registry keeps 16 intervals a member however old they are, and those members made fewer.

The fix at first let one slow clock fill a shard, which `TestALiveProcessOnAWrongClockFillsNoBudget` showed. Such a member now keeps its pairs quiet, and a quiet member
that had sent anything since the last round never counted as one that is waited for. It does now, if it is over 5 s behind.

**What is left.** All of a late member's pairs are still raised under a rule that looks for a shared item of two lists, if a partner's history has expired, if over 256 intervals of one state fall in one window,
or if early messages may have passed between coarse clocks meanwhile.
