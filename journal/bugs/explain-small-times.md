# `explain` failed when time counted from 0

**Found by** an independent test of the offline tools.

**How it showed.** A violation at 1.7 s, or at about 20 minutes, could not be explained: "time looks like Unix seconds".

**Cause.** The guard against mistaken units looked at a stream's first time even when it was written as a date, as exports are.

**Fix.** A date has no unit to mistake, so only numbers are checked. That also lets `check` and `send` take such an export, or a rotated log of one.

**Test.** `TestTimesThatCountFromZeroAreExplained` in `internal/serve/explain`. **Cost.** A program that formats milliseconds as a date in 1970 is no longer told so.
