# Every known loss and wrong answer

Speed work starts when no row here is open. A row that waits is open until new clusters run [the new judge](new-judge.md) by default.
A limit needs two executions that leave the same evidence and need different answers, and a second reader. Each name with no link has a file `bug-NAME.md`.
[The known issues](../docs/known-issues.md) also list what only stalls.

| State | Bug | Note |
|---|---|---|
| Fixed | split-swells-history, expiry-takes-whole-chunks, dead-node-caps-budget, growth-crowds-a-node; a volume that seemed 256 times its size | [One budget for each node, and chunks that end at marks](history-that-fits.md). A child still inherits its parent's history. |
| Fixed | old-fork-unseen, takeover-in-mid-replacement | [The bridge](bridge.md) |
| Fixed | nested-restore-lacks-violations | It lost acknowledged events. late-archive-loses-events is what is left. |
| Fixed | report-races-the-judge, late-verdict-miscounted, state-before-its-verdict | Readers of the past |
| Fixed | poll-answer-taken-for-none, poll-unequal-lists, poll-rounds-decimals, steady-clock-goes-back | `poll` and the clients |
| Fixed | foreign-answer, unknown-parameter-ignored, page-blames-wrong-members, new-urls-resolve-standing, far-future-offset | Commands, the page, alerts and ingestion |
| Fixed | slow-answer-restores-proofs, least-delay-learnt-anew | [Epsilon proves only histories](epsilon-proves-only-histories.md). |
| Fixed | late-member-misses-leaver | One line in the old judge |
| Fixed | A backtest that cleared a slow clock, or whose doubt never ended | [`check` runs on the new judge](check-on-the-new-judge.md). |
| No fault | resent-time-in-two-groups | Each line of the report is true. Two readers agreed. |
| Limit | memory-rollback-unseen | Its file has both executions, and its second readers. |
| Waits | slower-message-ends-doubt, late-relay-hides-violations, hub-ends-offset-proofs, recovered-path-undoes-steps, jitter-wears-down-steps, undone-steps-leave-doubt, leaver-ends-doubt, slow-drift-loses-skew, offset-called-measured, far-offset-blinds-a-name, late-request-waits | [The clock model](clock-model.md) |
| Waits | proof-outlasts-its-witness, late-stretch-cites-ended-states, late-stretch-cut-short, narrow-proof-spoiled, clear-after-crossed-gap, contest-out-of-order, explain-runs-past-a-change, explain-replays-another-judge, full-disk-drops-stretches | The new judge's timeline, and the readers that are yet to be moved to it. Each must be shown to end there. |
| Waits | lone-node-pause | The fix is built, and needs the new judge. |
| Open, in the new judge | fast-peer-hides-violations, count-bridges-a-break, skewed-handover-unreported | The old judge gets these right, so they come before clusters switch. |
| Open, in both judges | last-member-misses-violation, unbounded-member-spoils-proof | |
| Open, in both judges | backlog-in-a-slew, good-clock-blamed | The new one mends each in part. |
| Open, in both judges | long-chain-spares-offset | The new one believes a false `offset` more often, and says `reported`. That is an assumption of the model, and has yet to be argued as a limit. |
| Open, in both judges | refuted-pair-reported | A limit from 10 s on. A second reader found that it is none from 5 to 10 s. |
| Open | late-archive-loses-events | Found by reading. Its test has not shown it. |
| Open, in the bridge | old-clear-stands, upgrade-repeats-witness, change-date-moves, false-start-keeps-restore-mark, old-clients-and-expiry | The bridge is the fifth release, and keeps its faults. The last lies in old clients. |

## What the fixes cost

`skewmon bench --profile tidewell --duration 20s`, on a quiet machine of 32 cores, with the two commits in turn. The fixes were timed together, not one by one.

| Commit | p99, ms | Proven | Missed or wrong |
|---|---|---|---|
| bc6d8532 | 37.9, 35.4, 32.8 | 77 to 82% | None |
| 85271221 | 30.6, 36.6, 37.5 | 79 to 82% | None |
