# A stretch was withheld when its senders stopped

**Found by** an independent test of the judge, in the sixth release. The fifth was right.

**How it showed.** A condition held, broke for 50 ms, and held again for longer than its `for`. The senders then fell silent. With an epsilon of 500 ms, the second stretch had no verdict after 20 s.

**Cause.** The first stretch stays open until the findings are two epsilons past its end, and nothing is published behind an open stretch. That wait had no deadline.

**Fix.** A stretch that is ready to be published waits 3 s for those before it, which are then ended.

**The same mistake elsewhere.** A stretch that is long enough only under some timing was weighed when it closed, and silence kept it open too. It is now weighed after 5 s.

**A wrong guess.** The deadline of a stretch's proof seemed to serve. But on unmeasured clocks that is over at once, so ordinary stretches would have been cut by how their events were batched.

**Test.** `TestAStretchIsPublishedThoughTheOneBeforeItMayGoOn`.
