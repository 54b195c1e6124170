# A new `pairs` rule with no equality stopped its shard

**Found by** a tester, at 29ccf4dc. `a.v + b.v < 0` over 1,500 members: nothing was saved, and another rule gave no verdict for 20 s.

**Cause.** Every state has one class, so each member's interval met all the others. `alert` raised those 1.1 million pairs within one entry, and no account paid.

**Fix.** An interval that meets over 64 members pays for each pair that it raises. If the rule cannot pay, the member waits to be loosened in its turn, as in a rule that is full.
That raises all its pairs. So unless it meets a quarter of the group, the rule may first owe for 262,144 pairs.

**Tests.** `TestARuleWithNoIndexRaisesPairsOnlyAsItCanPay` and `TestARuleWithNoIndexOverThousandsGoesOnlySoFarIntoDebt`. 2,000 sagas also passed with a third of all alerts made to wait.

**Cost.** A member that waits raises more pairs than it needs. One entry can still take a second or two. Smaller alerts stay unpaid.

**What failed.** Charging only the intervals that meet a quarter of the group. That cured 1,500 members. But members are filed one by one, so among 10,000 the first 2,500 still raised two million pairs, in 50 s.
With those bounded, sorting what each interval had met still took 1.3 ms an event. An interval that cannot be paid for now skips that, and the change takes 1.5 s.
