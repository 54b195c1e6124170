# The journal

Why skewmon is as it is: each problem, every option with its numbers, what failed, and the wrong guesses.
An entry describes the code of its day. [The manual](../README.md#documentation) describes today's, and [experiments/](../experiments/README.md) has the code of designs that lost.

## Read these first

1. [One clock model](decisions/clock-model.md): what a clock's evidence can prove, and what is assumed.
2. [A new judge](decisions/new-judge.md): how violations are found, and why the first design was given up.
3. [Replication](decisions/replication.md): why Raft, and not a design with no leader.
4. [Where to detect](decisions/where-to-detect.md): why every replica judges.
5. [Verdicts are saved in the log, once two replicas have reached them](decisions/saved-verdicts.md): why a verdict is saved before anyone sees it.
6. [Where the time goes](measurements/where-the-time-goes.md): what a verdict waits for, beside what the hardware needs.
7. [Predicates and relays across shards](decisions/cross-shard.md): how predicates and messages cross shards.
8. [A new judge takes over through the log](decisions/handover.md): how a new release takes over without moving a cursor.
9. [Every known loss and wrong answer](bugs/losses-and-wrong-answers.md): what has gone wrong, and what became of it.

## Decisions

### The judge

- [A new judge](decisions/new-judge.md)
- [Pairs in the new judge](decisions/pairs-in-the-new-judge.md)
- [What a violation costs between the join and its verdict](decisions/cost-of-a-violation.md)
- [`all` rules, counts and sums on the new judge](decisions/counts-on-the-new-judge.md)
- [`for` as a stage of the timeline](decisions/stretches-on-the-timeline.md)
- [Status and overload on the new judge](decisions/status-on-the-new-judge.md)
- [`check` on the new judge](decisions/check-on-the-new-judge.md)
- [`check` accounts for all of a trace](decisions/check-accounts-for-all-time.md)
- [A process that ends and returns](decisions/ends-and-returns.md)
- [One way to publish what comes late](decisions/late-verdicts.md)
- [One gap for time whose names are lost](decisions/lost-time.md)
- [Members that come and go](decisions/membership.md)
- [A change of members amends a rule in place](decisions/amending-a-rule.md)
- [One record of a group's published witnesses](decisions/one-record-of-witnesses.md)
- [Two live holders of one name](decisions/two-holders.md)
- [One shard, two judges](decisions/one-shard-two-judges.md)
- [Where to detect](decisions/where-to-detect.md)
- [Marking violations as likely](decisions/likely.md)
- [Holes between violations](decisions/holes-between-violations.md)
- [What the judge costs for each interval](decisions/cost-of-an-interval.md)
- [Deleting the old judge](decisions/deleting-the-old-judge.md)

### Clocks

- [One clock model](decisions/clock-model.md)
- [What mends a contradicted offset](decisions/what-mends-an-offset.md)
- [Epsilon proves only histories](decisions/epsilon-proves-only-histories.md)
- [Clock bounds](decisions/clock-bounds.md)
- [The cluster's time never falls](decisions/cluster-time.md)
- [One probe for each burst](decisions/probes-on-demand.md)
- [Closing each frame with a measurement](decisions/closing-measurement.md) (**superseded** by [waits-on-the-new-judge](decisions/waits-on-the-new-judge.md))
- [One text form for stamps](decisions/stamps-as-text.md)
- [A relay with no room marks its stamp by contradicting it](decisions/stamp-of-a-lost-relay.md)

### Rules

- [Conditions, JSON and `check`](decisions/rules-and-traces.md)
- [Counts and sums](decisions/counts-and-sums.md)
- [Several topologies, values on edges, and two groups](decisions/edges-and-groups.md)
- [Lists in states, and an index on their elements](decisions/lists.md)
- [A topology has three plain forms](decisions/topology-forms.md)
- [Bounding what a condition costs](decisions/what-a-condition-costs.md)
- [Versions of the rules](decisions/versions-of-the-rules.md)
- [Teams' sets of rules](decisions/sets-of-rules.md)

### From a change to its verdict

- [Waits on the new judge](decisions/waits-on-the-new-judge.md)
- [Gentle collections, and other causes of the tail](decisions/gentle-collections.md)
- [Ingestion](decisions/ingestion.md)
- [Frames as columns](decisions/frames-as-columns.md)
- [The node: batching, overload and memory](decisions/node.md)
- [Taking parts out of the node](decisions/parts-of-the-node.md)
- [Acknowledging before judging](decisions/early-acknowledgement.md)
- [A pacer that finds its interval soon](decisions/pacer.md)
- [The node around the judge](decisions/the-node-around-the-judge.md)
- [Nodes take turns to have their clients flush](decisions/taking-turns.md)
- [Neighbours send to one node](decisions/regions.md)
- [Verdicts are saved in the log, once two replicas have reached them](decisions/saved-verdicts.md)
- [From the judge to the subscriber](decisions/verdict-path.md)
- [What a verdict costs, again](decisions/verdict-cost.md)
- [Serving 200,000 violations a second](decisions/serving-a-flood.md)
- [Following verdicts over HTTP](decisions/following-verdicts.md)
- [A profile-guided build](decisions/profile-guided-build.md)
- [Refusing what a rule cannot judge in time](decisions/refusing-a-backlog.md)
- [A backlog that waited for its own end](decisions/backlog-on-a-slow-network.md)
- [A cheaper recovery](decisions/cheaper-recovery.md)
- [Cheaper walks](decisions/cheaper-walks.md)
- [Finding candidates, and reading pages back](decisions/finding-candidates.md)
- [Flushing in step, and a steadier pacer](decisions/flushing-in-step.md) (**superseded** by [taking-turns](decisions/taking-turns.md))

### Replication and recovery

- [Replication](decisions/replication.md)
- [How long to wait for a silent leader](decisions/patience-with-a-leader.md)
- [When a returning node copies a checkpoint](decisions/copy-or-replay.md)
- [Trusting the page cache, and empty disks](decisions/failed-syncs.md)
- [A lineage for each history](decisions/lineage.md)
- [Trust a disk once](decisions/trust-once.md)
- [A client stays with its cluster](decisions/cluster-identity.md)
- [A backup is of one moment, fixed by a mark that calls between shards carry](decisions/online-backup.md)
- [Archives of different moments](decisions/archives-of-different-moments.md)
- [A sealed sender resends its buffer](decisions/resending-after-a-seal.md)

### Storage and reading the past

- [What a shard stores, and how it forgets](decisions/shard-storage.md)
- [Expiry on the new judge](decisions/expiry-on-the-new-judge.md)
- [History that fits is never deleted](decisions/history-that-fits.md)
- [How much to keep, and when to refuse](decisions/two-disk-limits.md)
- [A full disk budget that never cleared](decisions/full-budget.md)
- [Forgetting names](decisions/forgetting-names.md)
- [Reading the past without the judge](decisions/reading-the-past.md)
- [Finding verdicts, events and states by time](decisions/verdicts-by-time.md)
- [Generations of the verdict log's table](decisions/generations-of-the-table.md)
- [Totals for each minute](decisions/totals-by-minute.md)
- [Reading the past beside live events](decisions/history-beside-live-load.md)
- [Readers and the shard's lock](decisions/readers-and-the-lock.md)

### Many shards

- [Placing processes and shards](decisions/placement.md)
- [Predicates and relays across shards](decisions/cross-shard.md)
- [Copies on the new judge](decisions/copies-on-the-new-judge.md)
- [Splitting shards](decisions/splitting.md)
- [The cursor's length](decisions/cursor.md)
- [Reading the shards apart](decisions/reading-shards-apart.md)
- [A large count on a lone node](decisions/large-count-on-a-lone-node.md)
- [Sharding a rule over all processes](decisions/sharding-a-count.md) (not built)
- [A newcomer takes a seat only once it is on time](decisions/late-newcomers.md)
- [How many shards a new cluster gets](decisions/how-many-shards.md)
- [Sparing a slow machine](decisions/slow-machine.md)
- [Copies, answers and verdicts share a Raft round](decisions/shared-rounds.md)
- [Asking about relays](decisions/asking-about-relays.md)
- [What waits for a relay is packed, and never given up](decisions/waiting-for-relays.md)
- [Asking about relays](decisions/questions.md) (**superseded** by [asking-about-relays](decisions/asking-about-relays.md))

### Upgrades

- [Old folders go through the last release](decisions/bridge.md)
- [A new judge takes over through the log](decisions/handover.md)
- [Taking a shard over from the old judge](decisions/taking-over-from-the-old-judge.md)
- [Upgrading the judge without moving a cursor](decisions/upgrading.md) (**superseded** by [bridge](decisions/bridge.md))

### Clients, alerts and the page

- [The Python client, the etcd example, and a new user's first hour](decisions/clients.md)
- [A client for controllers in C](decisions/library-for-c.md)
- [Polling a system that cannot be changed](decisions/polling.md)
- [Security choices](decisions/security.md)
- [Explanations and alerts](decisions/explain-and-alerts.md)
- [Alerts that hide nothing](decisions/alerts-that-hide-nothing.md)
- [Alerts when the monitor itself is in trouble](decisions/alerts-without-a-quorum.md)
- [The live page](decisions/live-page.md)
- [Steps, ends and counts on the page](decisions/page-evidence.md)
- [Long violations and bad clocks on the page](decisions/page-evidence-and-rows.md)
- [Tokens for teams](decisions/tokens-for-teams.md)

### The lab

- [The fault lab](decisions/lab.md)
- [What the lab calls converged](decisions/lab-legitimate.md)
- [One definition of a legitimate state](decisions/lab-one-definition.md)
- [Sweeping two things at once](decisions/lab-sweeps.md)
- [How the lab explains one run](decisions/lab-replay.md)

### Checkers, benchmarks and docs

- [`verify` on the new judge](decisions/verify-on-the-new-judge.md)
- [Testing groups against true time](decisions/groups-against-true-time.md)
- [Teaching the oracle to combine faults](decisions/oracle-weather.md)
- [What the checkers excuse](decisions/checkers-excuses.md)
- [A load that is cheap enough to find the peak](decisions/cheaper-load.md)
- [Keeping the load and the simulated network on time](decisions/punctual-load.md)
- [Tests that failed by chance](decisions/tests-that-failed-by-chance.md)
- [Making CI steady](decisions/steady-ci.md)
- [A short manual](decisions/a-short-manual.md)

### The first judge

That judge has been deleted. These entries still say what was tried, and what it cost.

- [How the detector finds violations](decisions/detection.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Making the detector fast enough to run on every replica](decisions/detector-speed.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Sleeping pairs](decisions/calm-path.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Judging in slabs](decisions/slabs.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Counting the judge's instructions](decisions/instructions.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Splitting the judge into parts](decisions/judge-in-parts.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [What it costs to add a frame](decisions/cost-of-a-frame.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [What a candidate costs](decisions/cost-of-a-candidate.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Sifting candidates by their exact distance](decisions/distance-sifting.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Walking by frames, and finding direct stamps](decisions/walking-by-frames.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Hubs, and the judge on two cores](decisions/hubs-and-two-cores.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [One shard on many cores](decisions/many-cores.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [One account of work for each rule](decisions/work-accounts.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Catching up costs what happened](decisions/past-time.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [Events that arrive after the monitor has moved on](decisions/late-arrivals.md) (**superseded** by [new-judge](decisions/new-judge.md))
- [A group is a join](decisions/groups-as-joins.md) (**superseded** by [pairs-in-the-new-judge](decisions/pairs-in-the-new-judge.md))
- [The stalls and memory of a large group](decisions/large-group-stalls.md) (**superseded** by [pairs-in-the-new-judge](decisions/pairs-in-the-new-judge.md))
- [An edge rests within its fold](decisions/resting-in-a-storm.md) (**superseded** by [pairs-in-the-new-judge](decisions/pairs-in-the-new-judge.md))
- [Rules over hundreds of processes](decisions/large-groups.md) (**superseded** by [counts-on-the-new-judge](decisions/counts-on-the-new-judge.md))
- [Ruling out an `all` rule's witnesses by messages](decisions/least-cut.md) (**superseded** by [counts-on-the-new-judge](decisions/counts-on-the-new-judge.md))
- [Counts under wide bounds, and near their limit](decisions/counts-under-wide-bounds.md) (**superseded** by [counts-on-the-new-judge](decisions/counts-on-the-new-judge.md))
- [Conditions that last](decisions/conditions-that-last.md) (**superseded** by [stretches-on-the-timeline](decisions/stretches-on-the-timeline.md))
- [The speed of check](decisions/check-speed.md) (**superseded** by [check-on-the-new-judge](decisions/check-on-the-new-judge.md))
- [What is known about a clock](decisions/clock-doubt.md) (**superseded** by [clock-model](decisions/clock-model.md))
- [Following every chain](decisions/chains.md) (**superseded** by [clock-model](decisions/clock-model.md))
- [Skew is kept with the predicate](decisions/skew-kept-with-the-predicate.md) (**superseded** by [clock-model](decisions/clock-model.md))
- [What a fleet with bad clocks costs](decisions/skew-windows.md) (**superseded** by [clock-model](decisions/clock-model.md))
- [A slow clock proves nothing](decisions/slow-clock-proves-nothing.md) (**superseded** by [epsilon-proves-only-histories](decisions/epsilon-proves-only-histories.md))

## Measurements

### Where the time goes

- [Where the time goes](measurements/where-the-time-goes.md)
- [The model load with slow messages](measurements/slow-messages.md)
- [One shard at its limits](measurements/one-shard-at-its-limits.md)
- [Where a cluster of many shards spends its time](measurements/where-many-shards-spend-time.md)
- [The final figures between machines](measurements/final-curve.md)
- [Traffic that the new judge handled badly](measurements/hard-traffic.md)
- [A count that is always near its limit](measurements/counts-near-their-limit.md)
- [Each interface, timed](measurements/each-interface.md)

### Delay

- [NATS JetStream as a peer](measurements/peer.md)
- [The main job between machines, with saved verdicts](measurements/between-machines.md)
- [The delay between machines](measurements/real-network.md)
- [Following the delay](measurements/latency.md)
- [Where a burst waits](measurements/waits-of-a-burst.md)
- [Why the full load fell behind on a slow network](measurements/falling-behind.md)
- [Why did the shares of real and proven alarms fall?](measurements/lower-shares.md)

### Peak and scale

- [What limits the peak](measurements/peak-limits.md)
- [Raising the peak: routine turns, checkpoints and garbage](measurements/peak-stalls.md)
- [The peak: waiting for memory](measurements/peak-memory.md)
- [Measuring on separate machines](measurements/scale.md)
- [A thousand towers](measurements/thousand-towers.md)

### Faults

- [The worst verdict when a node fails](measurements/worst-verdict-at-a-fault.md)
- [What a backlog costs](measurements/recovery.md)
- [Catching up within ten seconds](measurements/catching-up.md)
- [Making a backlog cheaper](measurements/cheaper-backlogs.md)
- [Catching up sooner after an outage](measurements/quicker-recovery.md)
- [Earlier runs under faults](measurements/runs-under-faults.md)

### The releases' figures

- [The baseline](measurements/baseline.md)
- [The first release's figures, and the next version beside them](measurements/first-release-figures.md)
- [The second release's figures, and some of later builds](measurements/second-release-figures.md)
- [The final figures, run by run](measurements/final-figures.md)
- [What the fixes since 29ccf4dc cost the main job](measurements/cost-of-the-fifth-releases-fixes.md)

### Checks from outside

- [The closing check](measurements/closing-check.md)
- [The first five checks](measurements/first-five-checks.md)
- [A sixth check](measurements/sixth-check.md)
- [A seventh check](measurements/seventh-check.md)
- [An eighth check](measurements/eighth-check.md)
- [A ninth check](measurements/ninth-check.md)
- [The last check of the fifth release's fixes](measurements/tenth-check.md)
- [The judge against true time, on fresh seeds](measurements/fresh-seeds.md)
- [Outside scenarios at 5947345d](measurements/outside-scenarios.md)
- [What an independent reading found](measurements/review.md)
- [The two judges on the old tests' stories](measurements/two-judges-compared.md)
- [A second reading of the tests that changed with the judge](measurements/tests-changed-at-the-switch.md)
- [Tests that changed with the speed work](measurements/tests-changed-with-the-speed-work.md)
- [Tests that changed with the seventh release](measurements/tests-changed-with-the-seventh-release.md)
- [The model load after the fixes to changes, waits and the handover](measurements/after-the-first-fixes.md)
- [162 generated upgrades on real clusters](measurements/upgrade-stories.md)

### The lab

- [What the lab found](measurements/lab-findings.md)

## Bugs

[bugs/](bugs) has a file for each bug, by its name: how it showed, its cause and its fix. [The known issues](../README.md#known-issues) are those still open. These entries survey several, or argue that one is a limit:

- [Every known loss and wrong answer](bugs/losses-and-wrong-answers.md)
- [Bugs that the oracle and `skewmon verify` found](bugs/bugs-found.md)
- [What became of the fourth release's known faults and limits](bugs/outcomes.md)
- [Mending thirty known bugs by their causes](bugs/six-causes.md)
- [Clock faults that no monitor can tell from good clocks](bugs/clock-limits.md)
- [What the evidence cannot settle for groups and stretches](bugs/limits-of-groups.md)
- [A limit: a member's return that is saved late](bugs/count-late-return.md)
- [A stall that fed itself](bugs/dragged-stall.md)
- [Violations counted as missed at the start of a run](bugs/missed-at-the-start.md)
- [One paused process stalled its shard, and a cut between shards was caught up slowly](bugs/pause-on-several-shards.md)
- [Proofs that rest on a claim](bugs/proofs-that-rest-on-claims.md)
- [Which shard's history is the older](bugs/age-across-shards.md)
