# Long violations and bad clocks on the page

All of these were seen in Chromium, and each has a browser test in `test/e2e`.

**The bars of a 2 s clash stopped at 47 ms.** A lane holds only the excerpt that reproduces the verdict. Reading on to the end would cost
an event for each heartbeat, and the end is already looked up for the table. So each reach also gives its place on the timeline, and the bar is
drawn to it. Working that place out in the page from the process's own reading would go wrong across a clock step. The first view stays on the
excerpt: at the scale of the whole violation, epsilon is a pixel or two.

**On a phone, text was 3 px high.** The timeline was drawn 980 px wide and scaled down. It is now drawn at the width that it has.

**One bad clock filled the list of verdicts,** with a row for each pair each second: 80 rows for two pairs in 40 s, where 25 are listed.
The page now merges uncertain rows that share a reason and a process. That alone leaves an older violation unfetched, so the node searches again for
violations only. It does so only when the first answer is full and has an uncertain row, because a search for a rare kind can take a shard 300 ms.
The row names the shared process and does not blame it, since one pair alone cannot show whose clock is wrong.

**Evidence kept counting after its rule was dropped.** The states do go on, but nothing forbids them any more. The explanation bisects the rules by
time to find where the rule's name or condition went. That takes about 35 look-ups, and only one while the rule stands. It does not notice
an edge that was removed, since older rules are kept without their names, nor a rule that was dropped and has been put back.
So once the rules have changed, a pair's verdicts are also read for its last span. `TestAViolationIsExplainedOnlyUpToTheRemovalOfItsEdge` shows that.
The first test of this sent heartbeats dated ten minutes ahead, and the course did not move at all. It now sends the present time.
