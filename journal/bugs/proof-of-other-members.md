# A late proof named a group that did not exist then

**Found by** an independent test of the rules. A design review found the last two below by reading.

**How it showed.** Under `size: 2` and `for: 0s`, one member violated an `all` rule alone, which is `possible`. When the second joined 11 s later, `RULE/via/proof` proved that first verdict, under both names.

**Cause.** A stretch goes on through a change of members, and had one flag for its proof and one verdict that waited for it.

**Fix.** A verdict waits for a proof only while its members stay. Under `for: 0s` each set of members has its own proof.

**Also.** A proof that came after a later stretch's was dropped, to keep `RULE/via/proof` in order. It now has a name of its own, as has one from a version that was overtaken.
And readers took the late violation of a relay called `proof` for a stretch's proof. They now tell the two apart by whether the verdict gives its own end.

**A wrong guess.** The first fix left the new members no time to find their own proof, so their verdict was `possible`.

**Test.** `TestAProofIsOnlyOfTheMembersThatItWasFoundFor`. The last two have none of their own.
