# Fixed: a count was clear before a step, or among restarts

[Fresh seeds](count-edges-misdated.md#fresh-seeds) of the oracle's tests of counts found the first two faults, each in one story of 60,000. Seeds that were played to check their fixes found the third.

## Before a step

One member matches and is then quiet. Another matches too, and later steps its clock. The first one's next event has heard from the stepped clock. The 5.7 ms from the second one's start until the skew window were `clear`, though both matched.

**Cause.** `cite.continues` distrusts a reading at which a message came too early, and so ends the quiet member's interval at its opening. Clocks put that before the other's start. A count blames only the clock that stepped, so its sweep still had the interval in force, and saw no doubt.

**Fix.** If the intervals in force would make a witness but for such ends, the time is `uncertain` with reason `skew`. To trust the reading instead might prove the violation. That was not tried, since a wrong blame could then give a false proof.

## Among restarts

All members of a pattern with a `size` close, and soon start again. A sum was `clear` for 14 ms in which a member was missing.

**Cause.** Once all have left, the search goes on for as long as their last intervals may overlap, but covers no time past the last leaving. When they returned, it gave the time between whatever verdict it found at the moment that it had reached.

**Fix.** With a `size`, that time is a `gap`.

## A return that crosses a change

The test of [crossed changes](count-edges-misdated.md#clear-beside-an-unknown-state) gave no weight to a member before it joined, or after it left. With a `size` it is missing then, and now counts in full.

## Tests and cost

`TestACountIsNotClearUntilAQuietMemberHearsFromASteppedClock` and `TestASizedCountIsNotClearWhileItsMembersAreAway` show them.

Some milliseconds are `uncertain` that were `clear`. Of 4,887 fresh stories, 8 had other spans with the fixes, and none had other violations. The first test runs only where the total suffices by labels and no witness stands.

## Other finds of those seeds

- Eighteen have a violation in a `clear` span because [a member's return was saved late](count-late-return.md).
- Seed 6000307 of `change-midway` has needless `skew`. It was not read.
- In seed 7100035 of `change-midway-dragged`, the oracle calls a proof under `busy/via/p2/via/p3` malformed, with or without these fixes. It was not traced.
