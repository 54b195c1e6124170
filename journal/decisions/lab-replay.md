# How the lab explains one run

A user saw runs of one scenario converge in 3.9 ms and in 11.5 ms, and could not learn why.

## Play it again, and keep the causes

| Option | Outcome |
|---|---|
| Write every run's events during `lab run` | Rejected. One run of 600 towers has about 6,500 events, an experiment up to 400,000 runs, and few are ever read. |
| Infer the causes from the events | Rejected. Stamps show what a tower had received, but not a view that a fault had aged, a lost message or a queue at the lock service. |
| Play the run again with a log in `world` | Chosen. A simulated run depends only on its scenario, seed, trial, rate and mode. |

The log draws no random number and never calls the program, since a user's `Enabled` may draw one. The replay's row is compared with `results.csv`, so a story of some other run does not pass for this one's. A live run is refused: its simulated twin has the same faults, but other delays and so another story.

## What counts as a cause

A step's cause is the move whose news woke the idle tower, or else its own last move. A first version blamed a stale read for any step that it had woken the tower for, even one on a true view, which cut the chain short. Such a step now goes to the news that came meanwhile. One cause for each step makes a chain that can be read. All the news that a tower had heard would soon be the whole network. What is off the chain is noted beside the step: outdated views, the neighbours ahead at the lock service, and the faults that touched the tower, its lock or that news.

These are facts, not counterfactuals. Whether a stale read changed a step would take another call of the program, with the same random numbers. Nor does the chain follow a lock's holder to learn why that one was slow.

## The worst trial

The report draws the trial with the slowest run of either mode, at the scenario's own rate. A run's timelines take 48 KB, and a live run cannot be played again. So the experiment keeps those of the worst trial so far, and drops the others as each pair ends. Ties go to the earlier trial, which keeps the report the same on any number of cores.

## On a shared cluster

The lab used to replace all rules. It now adds one set, and removes it.

- **One fixed name, not one for each run.** Two labs would share the towers' names anyway. With a fixed name the second is refused, and so is one that follows a killed lab, with the way to clean up. Random names would pile up unseen.
- **Another epsilon is refused, not adopted.** The scenario's clocks, the length of its runs and its report all depend on it.
- **A fold fails the run.** The lab's own cluster has `fold: false`, but a shared one's setting is not the lab's to change, and a fold would pass for one long violation.
