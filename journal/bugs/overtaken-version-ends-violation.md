# Fixed: an overtaken version ended the next one's violation

A tester found it in the fix that [lets a version overtake](silent-member-holds-next-version.md). A member was cut off and closed, and the rule then left it out. When its backlog came, the old search reached the same members as the new one. The new version's alert was resolved while its violation stood, and a report had 8 s of a true 20. Where the new version was not violated, the report had 8 s of a true 0.

**Cause.** The old version's end fell on the very label of the new violation, and so seemed to be in order. And its own violation was renamed `RULE/via/MEMBER` with no end, so it lasted as long as its intervals, past the change.

**Fix.** An end is left out once a later version has published under that name. A renamed violation ends with its intervals or its term, and a renamed stretch gets [an extension](violation-cut-at-silence.md) for the rest of its time. Doubt that the new version has passed is renamed too, where it was dropped.

**Cost.** A look for the end of each cited interval, for those verdicts only. The old version's `clear` spans that the new one has passed are still left out.

`TestAnOvertakenVersionKeepsToItsOwnTime` and `TestAnOvertakenVersionKeepsItsDoubt` show it.
