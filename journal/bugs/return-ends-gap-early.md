# Fixed: a return ends a sized count's `gap` early

**Found by** [a second reader](../measurements/tests-changed-at-the-switch.md), who played the seeds of the deleted tests on the new judge. The old judge passed this one.

**How it shows.** A sum over a pattern has a `size`, and p1 is away. p0 closes, read at 324.6 ms. p1 hears of that and returns, read at 323.1. By the labels all are present for 1.4 ms, and that is `clear`. In truth one of the two was away throughout.

It is [clear-after-crossed-gap](clear-after-crossed-gap.md) for a vacancy. The contract says that "a `gap` is widened to cover that uncertainty", and this one is not.

**Test.** `TestASizedCountIsNotClearWhileItsMembersAreAway`.

**Fix.** A member that joins is missing from `size` until it is out of reach, as one of a plain `all` rule was already. See [holes between violations](../decisions/holes-between-violations.md#gaps).
