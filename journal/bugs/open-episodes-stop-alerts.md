# One team's open episodes stopped every alert

**Found by** an independent test of clients and teams.

**How it showed.** 999 rules with long labels were violated by processes with long names. From then on no alert went out for anyone, also after
the rules were removed and the nodes restarted. `status` said Ready and `skewmon_alert_failing` was 0.

**Cause.** Nothing new is announced until the open episodes are saved, in one entry of the log. They were bounded in number, not in bytes, and passed the
entry's 16 MiB. Each term then failed, and the next read the same verdicts. Only a receiver's refusal counted as a failure.

**Fix.** The state has a budget of 4 MiB (`serve/alert/budget.go`), and sending never depends on its fitting.

- Episodes that are yet to be sent are always saved with the cursor. If those alone do not fit, the earlier state stands, so a successor reads their verdicts again.
- The rest share what is left, equally between sets of rules. A state that leaves some out says so, and a successor then looks for them in the status, as it does after verdicts have expired.
- A deposed leader's note is bounded too, and summaries are no longer saved.
- A term that fails shows in the gauge and in `status`.

The format is unchanged, so a stuck cluster goes on from its last state when it is upgraded.

**Options that lost.** Compression has no bound, and the last release could not read it. Opening fewer episodes has none either: each rule needs a new one, with its labels,
for each new storm. Always keeping the earlier state would hold verdicts on disk, and lengthen the next failover, for as long as the trouble lasts.
Several entries would lift the limit, but half of 16 MiB had already cost shard 0 two elections.

**A wrong turn.** The failure first went into the node's `detail`. Balancing waits while any node has one, so a dead webhook would have stopped it.

**Cost.** Past the budget, a failover loses the counts and the resolutions of some of the largest set's episodes.

**Tests.** `serve/alert/budget_test.go`.
