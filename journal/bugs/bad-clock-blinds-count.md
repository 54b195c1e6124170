# Fixed: one bad clock hid the good members' violations

Testers found it three times, at 29ccf4dc. A bystander's clock was far out. If it exchanged a stamp with the others, or if the nodes were 10 ms off, their count gave only `skew`.

An early message blamed both its ends. Now it blames neither if their clocks are known to be skewed anyway, and [their own bounds](good-clock-blamed.md) say whose is out. And a clock was far out by the cluster's time. Now it is by where most members' stand. Both are safe, since those that are not blamed must still agree with each other.

The first try left passed members out of that majority. In a retrial after the good ones had closed, the bad clock was then the majority, in 3 of 5,000 seeds. A bad clock that nothing measures, and that only its messages show, still takes their other end with it. `TestABadClockHidesNoViolationOfTheGoodOnes` shows it.
