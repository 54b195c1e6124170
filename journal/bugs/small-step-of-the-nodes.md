# A small step of the nodes' clocks hid a group's violations

**Found by** a tester, at 29ccf4dc.

**How it showed.** With an epsilon of 100 ms, the nodes stepped 80 ms while a sender held 4 s of events. `all` rules and counts were `clear` over overlaps that a pair rule proved.

**Cause.** A frame is dated by the cluster's time at its arrival, so simultaneous events got labels a step apart. A group's search allowed an eighth of epsilon for that.

**Fix.** A group's summary of its clocks keeps how differently their frames were dated, on each reference, and adds that to its slack.
Dating old frames by the time before the step was not tried: nodes see a step at different moments, so some frames would still differ.

**Test.** `TestASmallStepOfTheNodesHidesNoGroupsViolation`.

**Cost.** Two more skylines for each reference, and one for the group, in checkpoints too.
