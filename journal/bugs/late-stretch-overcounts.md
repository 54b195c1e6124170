# Fixed: a late stretch was all taken to have surely held

A tester found it. Under `for`, a pair had true breaks that its bounds could not see, and then stayed, which gave it [a late proof](long-for-loses-proof.md). The report had at least 14.3 s violated of a true 12.6, and two violations for one stretch. A count's late stretch did the same. For the late proof it was a regression.

**Cause.** The time for which a stretch surely held comes with the verdict that follows it, and none follows a late one. So all of a late one's time counted towards the least. The log could also store either that time or a late verdict's end, but not both.

**Fix.** A late violation carries its own such time, and so do its extensions. The log stores both. A late proof adds to `proven`, and not to `violations`.

**Tests.** `TestALateStretchAddsToTheLeastOnlyWhatSurelyHeld` and `TestALateStretchSaysHowLongItSurelyHeld`. The tester's case now has at least 5.1 s, and one violation.

**Cost.** Up to about 12 bytes for each late stretch. A late verdict that an earlier release saved has no such time, and counts as before.
