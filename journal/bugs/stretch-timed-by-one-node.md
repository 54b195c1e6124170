# One node's clock timed a stretch

**Found by** a tester, at 29ccf4dc.

**How it showed.** Through a node that ran 4% fast, clashes of 9.75 s proved `for: 10s`. At 4% slow, those of 10.15 s were `clear`.

**Cause.** Any one reference could prove or refute a length.

**Fix.** A reference decides only if no other shows the opposite. That alone is not enough: a node with a wrong rate shuns its peers, so its frames have only its own clock.
A lone reference is therefore checked by the processes' readings, to within epsilon. An order holds at any rate, so proofs without `for` are unchanged.

**Test.** `TestNoOneNodesClockTimesAStretch`.

**Cost.** Where they disagree, the stretch is `possible`, or is proven later.
