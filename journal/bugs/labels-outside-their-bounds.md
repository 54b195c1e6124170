# Fixed: a search stopped at epsilon though the bounds were past it

**Found by** a second reading of 2d554ed2, which stops a search at epsilon unless `mayDoubt` says that two hulls may have a sign of skew. No release had it.

`Agree` has seven signs. The hull's estimate covers six of them directly: estimates, records, drags, late frames, shifts, and narrow spans.
The seventh is the range that shared references give. The hull inferred that from the labels, which is right while the labels' difference lies within that range:
a narrow range is then within epsilon of the labels, and the search reaches that far anyway.

It need not lie there. A label goes by its node's idea of the cluster's time, and bounds do not. With equal labels and bounds 20 ms apart, the pair was in doubt, yet searched for only 5 ms, and the rest was `clear`.
The seeded test draws no such clocks. We did not make two real nodes differ so.

**Cure.** A hull may doubt if its labels are further out than its bounds are wide. That takes no new state.

| Not chosen | Why |
|---|---|
| Keep the innermost bounds of each reference | Exact, but 48 bytes more in each hull, on the hottest path. |
| Search on wherever some bounds are narrow | The page on which a backlog ends would be searched for 500 ms. |

**It is not exact.** A frame in the same page whose bounds are wider than the contradiction hides it, unless that frame is late. That comes to a clock that is wrong by less than such bounds are wide.

**Test.** `TestAHullSearchesAsFarAsBoundsThatItsLabelsContradict`.
