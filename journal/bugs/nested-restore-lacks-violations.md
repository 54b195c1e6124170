# Fixed: a restore across a split lost events that it had acknowledged

It showed when the tests of old splits moved from disks in memory to real ones, for [the bridge](../decisions/bridge.md). Nine nodes start from archives of three moments, and the events are sent again.

**How it showed.** 203 of the 208 violations came, in about 1 run of 4 on a very busy machine, and bc6d8532 did the same. In a few other runs the newest nodes were turned away. In memory it passed about 30 runs of 30.

**Wrong guesses.** The restart that ends an upgrade, the nesting, the gates that hide a parent's verdicts, and the copying between shards were each blamed. So was `trust-disk`, which skips the search for a newer roster.

**How it was found.** One set of archives was restored again and again, with a dump of the verdicts, the events and the logs. The 1 failure in 25 had only 24 of one tower's 27 acknowledged events. No verdict was missing for a saved event.

**Cause.** An older node takes a newer roster with a split if the parent's copies have saved nothing that the child lacks. But nothing stopped them saving afterwards. A node routed by its old roster until the new one was on disk, and its fellows until they had ruled too.
The parent then acknowledged events of the child's processes, and the child, which has a copy of its own, never got them. If a fellow ruled after such a write, it turned the newer nodes away. Disks in memory only made the window short.

Two moments are enough. A cluster that was not put back is safe: its parent's log has the split, so earlier frames are in the fork, and later ones are refused.

**Fix** (`apart_rest.go`).

| Step | What it gave |
|---|---|
| A holder proposes no frames once it has heard of a split that its log lacks. A node that would take the roster tells its fellows, and rules again. | The first test below went from 2 failures in 2, one of each kind, to 4 passes in 4. The second still failed 4 of 4: two lost 12 of 184 events, and two stopped an older node. |
| Frames that are under way are not acknowledged, and the log is flushed before the second ruling. | Both passed 5 runs of 5. |

| Not built | Why |
|---|---|
| Refuse all archives of different moments | The refusal is this same ruling, and would race alike. |
| Tell the fellows before the first ruling | They would offer each other a refused roster without end, and never save again. |
| Save nothing while a ruling is put off | That may last for good, if the newer nodes' witnesses are lost. |

**Cost.** A holder that is only lagging behind a split gives 503 for a moment, and may take the roster up to 2.5 s later.

**Tests.** `TestARestoredParentSavesNothingOfItsChildsWhileItTakesTheRoster` and `TestEventsThatAreSentAsNewerArchivesStartAreKept`. `TestARestoreAcrossNestedSplitsGivesEachViolation` now runs on real disks, and replaces its marked twin.

[A holder that cannot be told](late-archive-loses-events.md) was fixed later.
