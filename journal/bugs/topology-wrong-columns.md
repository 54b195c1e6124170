# A CSV topology was read from the wrong columns

**Found by** an independent test of the offline tools.

**How it showed.** A table headed `name,source,target` or `tower,neighbour1,neighbour2` was called valid, with edges such as `link-1`–`t1`. Real neighbours went unwatched.

**Cause.** The reader took the first two familiar headings, however many there were.

**Fix.** A heading now stands for an edge's near end, its far end, or neither. The reader needs exactly one far end and one partner for it, and otherwise refuses the
file and names the headings. A first try also took `node3` for a heading, which made a header of the edge `tower10 tower11`. It now counts only as a rival of `node2`.

**Test.** `TestAHeaderNamesTheColumnsOfTheEdge` and `TestAmbiguousColumnsAreNamed` in `internal/model/topology`.

**Cost.** A table such as `source_id,target_id,source_name,target_name` is refused, even if its ids are the processes' names.
