# Fixed: a late witness could cover time that was not violated

The true-time test found it in 1 of 40,000 seeds, once it checked late verdicts' extents. A retrial's witness began at another member's last event before a silence. It had no known length, so no end was stored, and readers took that of its one closed interval. It now lasts 1 ns until that member returns, which costs nothing. Seed 8214049 of `TestAGroupsVerdictsAgreeWithTrueTime` shows it.
