# A group is a join

## The problem

Every pair of a `pairs` rule, and every edge, was a predicate: about 1 KB, a visit each second, and a record in the verdict log each second.

| Load | Before |
|---|---|
| `check` on 2,000 processes of two events each | 27 CPU-seconds and 2.3 GB |
| A pattern's 2,001st member | Refused |
| `idle`: 50,000 processes, 1M edges | 1.4 to 1.7 cores and 1.7 to 1.9 GB a node |

A profile of `idle` had no hot spot to mend. Running the pairs took 28%, the collector 16% (for their pointers), the verdict log 12%, the patrol 10% and checkpoints 7%.
All of it was for a million statements a second that nothing had happened, which hardly anyone reads.

## The design

Each member has a **guest** that says how far it is published. A **quiet** pair has no state: it is clear up to the lesser of its two guests. That one rule keeps
each pair's order and coverage, and lets a silent member hold up only its own pairs.

| Event | What is done |
|---|---|
| Two intervals may match, or two clocks may be skewed | That pair is **raised** to an ordinary predicate, starting where it was published. |
| A raised pair has swept past that, and is clear | It **dissolves** at the next round. It first publishes a clear span itself, so alerts never need read the quiet ones. |
| Anything else befalls a member: a gap, a step, an error, a seal, a contest | It is **loosened**: all its pairs are raised. Readers are owed a verdict for each anyway. |
| A member joins or leaves cleanly | Two numbers in its guest |

So the join decides nothing but "clear". Every violation and every doubt still comes from the one pair sweep. The leap and its eras are gone. The registry stays, as the join's index.

**The log.** A round is one block: the members with their times, and the pairs to leave out. It takes a range of ordinals, one for each span that it might hold,
and a reader works a span out from its ordinal. So a cursor resumes in the middle of one on any node. Ordinals now have holes.

### Options

Only the chosen ones were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| Whose progress is published? | Each member's | One front for the group is simpler, but one silent member would stop every pair. |
| How are 20,000 clocks compared? | Each guest sums up a round's clocks in an envelope. If the sum of all does not clash with itself, that is the end. Otherwise a tree of envelopes finds the pairs that do. | The old hulls confirm epsilon only if their difference is narrow, which a group spread over 4 ms never is. A fixed band around the group's middle loosens each clock near its edge, at 20,000 pairs a time. |
| How do neighbours find matches? | A guest compares its new interval with its neighbours' open ones. A busy process's edges are raised for good, and its guest stops reading. | The registry would return every tower on the channel, not 40 neighbours. |
| What does a change of rules do? | The old join closes beside a new one. A pair is quiet in both or raised in both. | Raising every pair is what small groups still do when their list changes. At 20,000 members the rule could never have been dropped. |
| Which shard has a quiet pair? | The block has a small table by the members' places. | Asking for each pair is the cost to be avoided. |
| What is a raised pair's ID? | A hash of its name | A new ID at each raising adds a slot to the log's table each time: thousands a second, kept for a day. |

## Results

The machine was shared, at a load average of 25 to 75, so these only compare. Each is one run.

| Load | Before | After | Target |
|---|---|---|---|
| `check` on 2,000 processes | 27 CPU-seconds, 2.3 GB | 0.7 CPU-seconds, 120 MB | |
| `idle`, beside the first release in one run | 1.1 cores, 1,590 MB (first release) | 0.8 core, 1,420 MB | 0.5 core, 1 GB |
| `churn`, 42 s | Refused | p50 38 ms, p99 780 ms, 970 MB, every answer right | 100 ms, 1 GB |
| `churn`, 60 s | Refused | p50 26 ms, p99 1,415 ms; 750, 880 and 960 MB by thirds. No violation was missed, but 4 of the watched member's 83,000 pairs had not ended 10 s after the run. They may have been waiting their turn. | Flat |
| `--rule pairs`, 500,000 changes a second, p99 | 10 s | 190 ms, and 5 s in another run | |
| `--rule pairs`, 1M changes a second | Falls behind | Falls behind | |

`churn` is not steady on that machine. Of the seven runs before the last change to the taking of turns, five collapsed as told below, with seconds of delay, refusals and verdicts missed.
The rules on `string`, `fields` and `distance` had a p99 of 110, 151 and 251 ms where `channel` had 108, at the same CPU, so none falls off a cliff.

## What went wrong

- **Replicas differed after a restart,** twice. Alerts used to set bits, so their order never mattered. Now they take slots, and both the order on a shelf and that of a process's guests depended on history.
- **An old fault became likely.** A process's "nobody is waiting for its heartbeat" flag was cleared only while there were over 5,000 predicates. That count used not to fall.
- **A message that is early only by a later, narrower epsilon** was missed by a guest that began before the change. Running every test with the join forced on for groups of two found that, and no other wrong verdict. The oracle passed so too.
- **Doubt feeds on delay.** In `churn`, a member that closes during a stall sends its last frame with coarse bounds, which nothing can then confirm. Once 21 did. Raising their 420,000 pairs took 4 s, which did it again.
  Members of a group over 2,000 now take turns, and their matches do not wait. At 32,768 pairs a round it still collapsed, so it is 8,192.
- I expected the join to be `churn`'s bottleneck. It was first `slices.Delete` on the list of members, at 9% of the node, and then expiry and the checkpoint, which each go over every process.
  Under `--retain 10s` they ran each second, for 300 to 600 ms together. Steps are now longer where there are many processes, which makes the stalls rarer and no shorter.

[Their stalls and memory](large-group-stalls.md) were cut later, and the turns replaced. That entry lists what is left.

## A sparse topology is better without

At first every topology of over 5,000 edges had a join. `peak` with 2,500 towers has 7,300, and fell 6 to 10 s behind at 5M intervals a second, with cores idle.
A join files each interval on one core, where the pairs of a grid run on all. So a topology now has a join only if it is dense, or so large that memory decides.
