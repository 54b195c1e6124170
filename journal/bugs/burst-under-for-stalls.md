# Open: under `for`, a burst of changes stalls the rule

**Found** by two independent tests, of the judge and of the system's limits, in the sixth release. It is a regression.

**How it shows.** Two processes each change 250 times within one epsilon, once. Neither their next violation nor another pair's is reported for over 20 s, and the senders get 429. `check` takes 0.1, 0.7 and 10.6 s for 50, 100 and 200 changes, which is the fourth power. The fifth release takes 0.4 s for 200.
With 100 towers at 2,000 changes a second, 0.3 s on one channel under `for: 100ms` made later violations over 60 s late, and another rule's events waited 2 to 13 s to be saved. Without `for` nothing is late.

**Cause.** A pair's stretch keeps every witness that it could go on from (`timeline/stretch.go`), and links and weighs each new witness against them all, even once it is proven. A count bounds that list, and a pair does not. Rules with `for` also do not fold in a storm.
The allowance of work is for each edge, so one step can take that many times as long.

**Not yet tried:** to drop the witnesses that another outlasts with as good a proof, and to stop weighing once the stretch is proven.

**Test.** `TestABurstUnderForCostsNoMoreThanItsWitnesses` is expected to fail: twice the changes cost 16 times the counted work.
