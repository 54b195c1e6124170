# A burst between two ticks expired as a whole

It was found by taking the pauses out of two tests of small disks, which a review had called gentler for them. Under a budget of 8 MiB, a burst of 7 left 21 KiB. 29ccf4dc has the same code.

**Cause.** History expires from one mark to the next, and only a tick made a mark. So all that came in 50 ms, or while ticks waited behind frames, was one step. That matters where it is much of the budget.

**Fix.** Any entry begins a step, once the last has grown to its size. `TestABurstBetweenTwoTicksExpiresOnlyAsFarAsTheBudgetDemands` shows it.
The small-disk stories no longer pause. `TestNoNodesShardsKeepMoreThanItsDisk` does not either, bounds what is kept from below too, and again demands exact halves of two full shards.

**Wrong guess.** The tests' failures had been put down to their own speed.

**Cost.** A few comparisons for each entry, not timed. One entry still expires as a whole.

**Second opinion.** Both are stricter. They keep their workloads and every earlier bound, and lose only the pauses that hid this.
