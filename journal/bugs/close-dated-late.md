# Fast nodes date the close of a member with wide offsets too late

**Found by** an independent test of the clock fixes. It is a cost of [another fix](wide-offsets-close-early.md).

**How it showed.** The nodes were an hour fast, and two unmeasured senders were right. One closed a run whose offsets were wide, and restarted with narrow ones. Its pair stayed `uncertain`.

**Cause.** Such a close is dated by its arrival, and the other events by their readings. One process's frames cannot tell fast nodes from a slow clock.
Dating it by its reading would bring back the worse bug: time with no verdict, and false `possible` outages.

**Fixed for pairs.** A next run that begins over 1 s earlier with a narrow offset moves the close back to there (`redateEnd`).

**Open.** An `all` rule has already summed up the doubt, and cannot lower it. Nor does anything move the close if the next run begins with no narrow offset.
A fix could bound the close by the other members' labels. That choice would have to be saved, and to hold on every shard. It was not built.

**Test.** `TestALateDateOfACloseDoesNotHoldUpTheNextRun`.

## A first run that was fast

An independent test of that fix found that pairs still stayed `uncertain` if the restart's reading was earlier than the close's. The first run was 400 ms fast, and the next began 0.1 s later.
`redateEnd` gave up then. It now moves the close back to its own reading, and the next run is in doubt until its clock gets there.
On real processes 20 of 20 violations went from `uncertain` to `proven`. The test is `TestALateDateOfAFastClocksCloseDoesNotHoldUpTheNextRun`.

A close whose reading is over 1 s past the restart's is still not moved there, since that may be a leap which the restart undoes.

## Now a limit

It needs most nodes' clocks to be wrong, and the answer is safe. The test's `all` cases now require `uncertain`.
