# The fault lab

The findings are in [lab-findings.md](../measurements/lab-findings.md), and later changes to what is legitimate in [lab-one-definition.md](lab-one-definition.md). This records why the lab is built as it is. The first two sections use a figure for convergence that was [later replaced](#one-figure-was-the-wrong-figure).

## Locks that their advocates would accept

The first plan was Ricart–Agrawala between neighbours, with leases. It was dropped on paper, not built. A tower needs every neighbour's
grant, so a crashed neighbour blocks it whatever the lease. Going ahead without an answer breaks exclusion in a partition. A lock service gives
both, and is cheaper too: 4 messages a step, against 18 for six neighbours. It is assumed never to fail, which favours locking.

The simulator accepted the first version. The live engine did not, on a machine with a load average near 100:

| Version | Live, 600 towers | Cause |
|---|---|---|
| Retry every 1.6 ms, 20 ms lease | None of 10 locking runs converged. They took 4 to 129 of the 200 or so steps, with 18,000 to 28,000 lock messages. | Waiting towers swamped the service, and grants arrived expired. |
| Retries back off, 50 ms lease | Converged at rates 0 and 10, and in none of 6 runs above. Up to 880 rereads for 200 steps. | A new stale read struck during each reread, which started another. |
| One reread for each use of a lock | 20 of 20 at rate 10, median 20.7 ms | |
| Workers wake only for their own faults, skip `select` when data waits, leave stamps encoded, and use two threads | Median 11 ms, under a lighter load | |

The second fault would have made locking look hopeless for a reason that no real system has.

The exclusion test failed once through its own model, which missed a release after a step that changed nothing. With that
corrected, it was checked by removing three guards in turn: the lease check, the neighbour check and the ticket check. Each made it fail.

## A wrong guess

Lock-free was expected to win until stale reads were frequent. On Tidewell it loses from about 2 a second, because the last conflict sets the time,
and one old read can start a new one. The scenario was kept, and its sweep made finer near 0.

The engines then disagreed about the winner. Message delay was added to the results to find out why: 0.64 and 0.93 ms live, against 0.25. Two
tests followed. Given those delays the simulator gave 6.46 and 10.5 ms, against 7.07 and 11.0 live. And slowed ten times, the engines gave speed-ups
of 0.55 and 0.56.

## Measuring

- **Runs have a fixed length.** Stopping at convergence would be quicker, but the modes and engines would then meet different faults.
- **A live run hung for 30 s** when a violation was still open at its end. A violation is reported once, as it begins, so that
  predicate said nothing more, which looked like verdicts still to come. Towers now repeat their state as they close.
- **One live range in 20 missed the true time, by 5 µs.** The margin was half the measured bounds, which leaves nothing for the cluster's own
  wall time, and the true time was read after `Set` returned. Which of the two caused it is not known. Both were changed, and the next 336 live runs
  all held.

## One figure was the wrong figure

The first lab had one figure: when the run's last clear span began. It compared modes by the median of the paired ratios, with the sign test's interval. That
suited Tidewell, whose faults do no harm once it has settled, and nothing else. A user's program on 30 towers showed it:

| Scenario | It said | Now, lock-free / locking |
|---|---|---|
| One crash at 300 ms, for 60 ms | "361 ms against 361 ms", which is the schedule | Recovery 0.86 / 1.21 ms |
| A perturbation a second per tower | "Neither mode usually converges" | Convergence 1.33 / 1.95 ms, recovery 0.27 / 0.44 ms, 0.96 / 1.49% in violation |
| Crashes at 0 to 3 a second | A break-even at 1, because two runs that "never converged" counted as a tie | Lock-free ahead, and no crossover, for seeds 1 to 4 |
| A misspelt field | "Neither mode usually converges" | The error |
| Tidewell | "1.53 times sooner", beside medians whose ratio was 1.64 and a table that said 0.655 | One difference of two means, worded by one function |

The "wrong guess" above was partly this figure's doing. It charged convergence with conflicts that stale reads started after things had settled. With those counted
as recovery, lock-free converges sooner up to 30 stale reads a second, and it is time in violation that turns first. The live comparisons above are by the
old figure, and were not repeated.

### What is legitimate

| Option | Outcome |
|---|---|
| The first instant with no conflict | Rejected on paper. Two towers that move to the same channel a moment apart would "converge" in between. |
| No conflict for a whole `hold` | The old fault again: under steady faults nothing converges. |
| No conflict for `hold`, or until the next fault that touched a tower | Chosen. |

- **A tower that is down.** If that is not legitimate, any recovery that overlaps a crash times the crash. If it is, crashing every tower "converges". So its edges keep their standing.
- **Harmless stale reads count as 0.** Timed literally, those during the first convergence inherit it. The mode that converges sooner would then seem to recover
  sooner from stale reads, though a lock makes them all harmless.
- **Timing only faults that strike a legitimate state** would isolate each one, but in `matching.yaml` would leave little to time. Overlaps are counted and warned of instead.
- **Faults in the last `hold` are left out.** Kaplan–Meier was the other choice. But a recovery is not known until its lull has lasted, so the last fault of most runs would
  be censored at just the time that it recovered, which is not independent censoring.

### Means, not medians

Over 99% of stale reads need no recovery, so every median is 0, and so is the divisor of a ratio. The median of differences is not the difference of medians, which
is the confusion that had to go. Means add up. Their price is that one censored run leaves a mean with no upper limit, so that mode cannot win, and that
Student's interval covers a little under 95% on skewed times. The tests measure that, and how often equal modes get a winner.

The first crossover rule wanted a winner at 95% on each side. On Tidewell with 20 trials, it found one for convergence from a lock-free win at 10 a second,
with none at 0, 1, 3 or 30: the look of chance. The rates now share one 5% risk, and with that 20 trials established no crossover at all. The example
was raised to 50 after seeing this.

### Making the range hold

A test requires the range to hold the truth for every figure of 200 stormy runs.

| Version | Result |
|---|---|
| Measure, then move the answer by the clock bound | Missed in most runs' share of time, and in many recoveries. Clock error also opens and closes lulls, which changes which one counts. |
| Shrink each proven violation and widen every other span first, then measure | One run missed, by 35 ms. |
| Guess: a conflict began by itself just before a fault. Only a conflict's own cause may now come late. | The case is real in principle, but it was not this one. |
| A conflict seemed to end 44 µs before its tower crashed, and truly had not. The upper end now lets it stand. | None missed. |

A test with runs of 10 s was uncertain for seconds on end. The simulator gave each tower its bounds once, wide enough for the whole run's drift. They are now renewed with each heartbeat. With that and the extra figures, a simulated run takes about 15% more CPU.

## The threshold

Checking every pair of 500 vector clocks after each of ten million alarms would take far too long. What the heads know of a process only grows, so one
merged vector is enough. A test compares that with the pairwise definition. Successive alarms share nearly all their states, so the noise is that of
far fewer samples: with 20 trials of 100,000 ticks, seeds 1 to 5 were 0.008 to 0.022 from the formula.
