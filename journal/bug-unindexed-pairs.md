# A new `pairs` rule with no equality stopped its shard

**Found by** a tester, at 29ccf4dc. `a.v + b.v < 0` over 1,500 members: nothing was saved, and another rule gave no verdict for 20 s.

**Cause.** Every state has one class, so each member's interval met all the others. `alert` raised those 1.1 million pairs within one entry, and no account paid.

**Fix.** In a group of over 256, an interval that meets over a quarter of the members pays for each pair that it raises. Without credit, its member waits to be loosened in its turn, as in a rule that is full.

**Test.** `TestARuleWithNoIndexRaisesPairsOnlyAsItCanPay`. 2,000 sagas also passed with a third of all alerts made to wait.

**Cost.** Such a member raises all its pairs, which is up to four times as many. Smaller alerts stay unpaid, since waiting would cost far more than they do.
