# Open: jitter on a changing path wears down steps that stand

**Found** in the judge's test rig, while a fix for [the opposite fault](bug-recovered-path-undoes-steps.md) was tried. It was not shown on real nodes.

**How it shows.** A clock 10 ms away reports four steps of 3 ms, and stays 12 ms fast. Its replies are 8 ms slower in every other 23 s, and each way jitters. Within minutes its doubt ends, and its time is `clear`.

**Cause,** by the code. The sum of small steps only ever falls. Each change of path sets the edge by a few measurements, and a luckier one then passes for a fall of the clock.

These are the seconds in doubt, of 1,800, with frames 500 ms apart. The fast clock should have 1,625, as it does with no jitter, and the good one of the other entry none.

| | Fast, 0.3 ms of jitter | Fast, 1 ms | Good, 0.3 ms | Good, 1 ms |
|---|---|---|---|---|
| As it is | 469 | 49 | 23 | 17 |
| The edge gives up only as much width as it moves | 1,527 | 417 | 663 | 1,445 |
| A range that is wider than the narrowest shows less of a fall | 515 | 138 | 46 | 38 |
| Both | 1,527 | 417 | 1,299 | 1,464 |

None ends the fault, and each adds doubt on the good clock, so none was kept. All three included the other entry's last try.

**Left to try.** Let the range's other end restore the sum, up to what was reported. That needs two more fields in a memo, which the fourth release must still read in an upgrade.

**Test.** `TestJitterWearsDownNoStepsThatStand` is expected to fail.
