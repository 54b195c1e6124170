# The fault lab

The findings are in `docs/lab.md`. This records why the lab is built as it is.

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
- **The median ratio, with the sign test's interval.** A mean needs a value for runs that never converge. Ranks do not, and need no resampling.
- **A live run hung for 30 s** when a violation was still open at its end. A violation is reported once, as it begins, so that
  predicate said nothing more, which looked like verdicts still to come. Towers now repeat their state as they close.
- **One live range in 20 missed the true time, by 5 µs.** The margin was half the measured bounds, which leaves nothing for the cluster's own
  wall time, and the true time was read after `Set` returned. Which of the two caused it is not known. Both were changed, and the next 336 live runs
  all held.

## The threshold

Checking every pair of 500 vector clocks after each of ten million alarms would take far too long. What the heads know of a process only grows, so one
merged vector is enough. A test compares that with the pairwise definition. Successive alarms share nearly all their states, so the noise is that of
far fewer samples: with 20 trials of 100,000 ticks, seeds 1 to 5 were 0.008 to 0.022 from the formula.
