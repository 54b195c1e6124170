# After a failover a storm resolved while a member was in doubt

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** Of 4,000 violated pairs one became a `gap`. The leader was killed, the others cleared, and the storm resolved. A storm of doubts was also announced again under new ids.

**Cause.** Only 500 members were saved. The status could give back those that were still violated, but nothing told a forgotten member from any other uncertain predicate.

**Fix.** Up to 32,768 more are saved as fingerprints of 4 bytes, which hold the storm open until a verdict or a whole status settles them. Past that, or from an earlier release's state, all the rule's uncertain predicates hold it. To do only that would let one pair that is always uncertain keep every such storm open.

**Test.** `TestAStormOutlastsTheDoubtOfAMemberThatAFailoverForgot` and `TestAFailoverDoesNotAnnounceAStormOfDoubtsAgain`.

**Cost.** Up to 175 KB more in each save, for each kind of storm.
