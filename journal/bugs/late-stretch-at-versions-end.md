# Fixed: a late stretch stopped short of a change of the condition

**Found by** 3,000 fresh plays, in one: seed 801373.

**How it showed.** A count under `for` held through a member's silence, and its condition was reworded 0.8 s after that member was back. The late verdict ended where the member had returned, and those 0.8 s stayed `uncertain`.

**Cause.** A late pass goes on for a margin of about one `for`, and publishes the rest of a stretch when that ends. The margin reached past the end of the rule's version, where no pass can go. So the pass never ended.

**Fix.** The margin stops with the version.

**Test.** That seed, in `TestVerdictsAgreeWithTrueTime`.
