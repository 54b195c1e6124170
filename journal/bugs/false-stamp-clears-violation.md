# A false stamp makes true violations `clear`

**Found by** an independent test of clocks and causality.

**How it showed.** a and b overlap for 30 ms, and b's state begins with a stamp of a whose `seq` a has not reached. A pair, a count and an `all` rule were `clear`. Under `all`, so were three later overlaps that had no message at all.

**Causes.** A stamp was checked only if its event happened to be saved, and only in some places.

| Place | It took on trust |
|---|---|
| The walk, at a stamp of the other member | Any `seq` past what was saved |
| The walk, at a relay | The same, and it then followed all that the relay had ever received since |
| The first sieve of an `all` rule | A page's last 32 stamps, with no check at all |
| The pairs' two short cuts for direct messages | Any stamp with no reading, which is all that the SDK saves |

**Fix.** One rule: a stamp leads nowhere until its event is saved and agrees with it. Until then the walk waits for that event, as for any relay's. A stamp with no reading is false if its event's HLC is past its receiver's.
The short cuts use a stamp only if their view has the event (`View.BearsOut`), and leave the rest to the walk.

**Wrong guess.** I first kept following a relay's saved events below a stamp with no reading, to spare the walk a look at each sender. A false one was then caught only if the relay's next event had been saved by chance.

**Cost.** A chain whose last event is lost in a crash used to refute, and now leaves the pair `uncertain`, as the contract says. On several shards, a chain that ends at a later event of the member than its state's end takes one more round trip, to that member's home.
A relay's home is told only the newest stamp of the relay that has no reading. If that event is lost, an older one's chain is not followed there, and the pair is `uncertain`.

The judge's benchmark, three times each on a crowded machine, gave 691 to 714 ns of CPU for an event at the model load, against 584 to 871 before. After an outage it gave 391 to 521, against 284 to 432, so that may be up to a quarter slower.

**On several shards** it showed again, by reading and then in a test. Another shard's leg of a walk did not know the receiver's HLC, so it believed a false stamp with no reading.
Legs now carry that, outside the question, so that no saved answer changes its form. A home of the sixth release ignores it. See `TestAFalseStampOfAnotherShardsRelayClearsNoTrueOverlap`.

**Test.** `TestAFalseStampClearsNoTrueOverlap`: 49 of its 60 cases failed.
