# Reported steps of a clock were forgotten

The oracle found four ways on new seeds. In the first three, a clock that was 12 or 15 ms off was trusted again, and violations were reported by epsilon, some as `proven` that did not happen.

| The clock | Cause | Fix |
|---|---|---|
| Unmeasured, stepped back, on a path that jitters. It showed in 15 of 100 seeds. | A fall of the lead counted as delay, and its rise bit by bit as drift. So the level that a right clock would have sank until it met the wrong one. | Once the lead falls again, as jitter does, its rise since the last fall counts as delay. None of 400 seeds fails. |
| Unmeasured, stepped while the nodes' slowness passed for its leap | The steps were summed with the leap, and excused with it. | They are summed apart, and stay. |
| Measured on a slow path, with a small step and then a large one that is undone | The large step had replaced the sum, so to undo it counted as a correction. | What is left, against its usual place, stays. |
| An hour fast when last measured, restarted unmeasured, and set right without a report | Its labels kept the hour's correction, and its pairs got no verdicts. | The step comes off the correction. |

`TestAClocksStepsAreNotForgotten` shows all four. The cost is more `uncertain` for a drifting clock that is stepped back on a path that jitters by over epsilon.
A first fix counted every such rise as delay. That kept a good clock in doubt on a calm path that had slowed, as `TestASlowerPathKeepsNoGoodClockInDoubt` showed.

Of two further seeds, `foul` 50148 was [another bug](dispute-ends-unmoved.md), and in 51686 [the oracle is wrong](../decisions/oracle-weather.md#seeds-that-fail).

## With the partner on the slow path

`measured` 400059 showed the third way again, on a clock whose own measurements are fine. The step that undid the large one was left to the partners in its turn, and a far one could not show the 15 ms that remained.
On real processes 9 of 10 true violations were `clear`. A step that leaves the clock under half of its own size from the usual place now counts as what it leaves. The same test shows it.
