# Least delays were learnt anew after an upgrade from the third release

The eighth check noted it. The fourth release saves each sender's least delay in its checkpoint, and an upgrade keeps it. The earlier ones never worked it out.

Take a sender whose kept events all came 80 ms after their time. In one run an expired event took 1 ms, so its clock is right, and an overlap of 50 ms is real. In another none was quicker, the clock is 79 ms slow, and the states never met.
The upgraded node has the same events in both, and a proof would be false in the second. So the violation is `possible`, until one quick event comes.

A quick event that is still kept, but was already judged, could tell the two apart. It is not looked for, since that would read all history at the upgrade.

**Second opinion.** A limit only once the quick event has expired. While it is kept, the two runs differ, and the cost of reading is no reason to call them alike. `TestQuickEventsFromBeforeAnUpgradeStillShowThatAClockIsNotSlow` is expected to fail. No fix was tried. The frozen judge could note the delays of the entries that it replays, which would mend only the newest.

**Weighed again, by reading only.** The judge already mends an earlier release's account of steps at a process's next frame (`recallSteps`), and could take the least delay of the newest chunk there.
That would reach only the events which matter least, since a delay that recent is likely to come again. Older chunks would have to be read and charged, and stop at each step and leap just as `noteLateness` does.
A slip there gives false proofs, where the fault only withholds true ones, so it was not built.

**Ended** by [withdrawing those proofs](../decisions/epsilon-proves-only-histories.md). A least delay now proves nothing, with or without an upgrade, so the test went with it.
