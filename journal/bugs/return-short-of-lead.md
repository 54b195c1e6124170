# A clock that came back short of where it was proved false violations

**Found by** the oracle, in random weathers that were written to attack [another fix](fall-from-far-place.md). It was not tried on real processes.

**How it showed.** The nodes were 50 ms slow. An unmeasured clock stepped back an hour, and forward by 20 ms less, both with `step`. It was soon trusted, and violations that never happened were `proven`.

**Cause.** The step back wiped the proof that it was 50 ms ahead of the nodes. One frame that was 30 ms late then looked like that of a fast clock which had been set right.

**Fix.** A reported step forward that leaves the clock behind restores what the steps together leave of the lead that was proven before them.

The first fix took its best lead ever. An independent test of the clock fixes showed that this revived the lead of a clock which had long been slewed right. That excused a fast partner, so true overlaps were `clear`.

**Tests.** `TestAClockThatReturnsShortOfItsLeadStaysInDoubt` and `TestStepsDoNotReviveALeadThatWasGivenUp`.
