# Tests that changed with the seventh release

A test that is wrong may be replaced only by one as strict, unless the contract withdraws what it demands.
These are the rulings of a second reader, who wrote none of the changes after 0ef754ef. [The reading before](tests-changed-with-the-speed-work.md) has earlier ones. A ruling is by reading alone, unless it gives figures.

| Change | Ruling | Why, or what now passes |
|---|---|---|
| The oracle's `checkBoasts` skipped groups, and messages that are not early by the readings | **Looser** than the contract. Tightened. | Groups are checked again. The usual 40 seeds pass, but seed 593 of `boasts` has a false proof: a message between two members contradicts an offset, which still proves against a third. The other messages are [a known issue](../bugs/false-offset-unseen.md). |
| The tight stories' `leeway` | **Looser**. Tightened. | Their offsets are true, so nothing contradicts them. Yet after an early message a `possible` alarm may be an epsilon out, and 6 of 1,229 stories need that. Seed 213 has no `for`, and cites a state that had ended 5 ms before. It no longer excuses a proof, or an alarm well before the message. |
| The oracle's `offsetsProve` | **Looser** | A true offset may lose a proof of under epsilon after an early HLC, which may be a third clock's fault. That is [the cost of ending false proofs](../decisions/what-mends-an-offset.md). No false proof passes, and no miss. |
| The oracle's `offsetsStand` and `hasVoidOffsets` | Licensed. Tightened. | An offset that is contradicted "by a message between the predicate's members, proves, refutes and clears nothing". It also excuses a sender whose true offset has since moved. A `proven` stretch could be 2 epsilons short too, and no longer can. |
| `checkRepeats` and `repeats` skip extensions | **Looser**. Tightened. | An extension counts no violation, but one that adds no time passes: seeds 788 and 400082810 of the plays have one. The oracle now fails one that repeats a witness with the same date. |
| The black-box check's `checkEnded` | **Looser** than it need be | A reworded rule may end at any time, and not only at a change. Some changes get no answer, so their dates are unknown. |
| `ended` in `verify`, `auditEras` and `versions_test.go` | Licensed | "One that goes gets a verdict that ends it", and a rule stays the same only "while its name, condition, `for` and epsilon do". Each allows it only at the change's date. |
| `audit` reads again | **Looser**, slightly | Only after a read of 3 s, [the documented wait](../../docs/http.md). A saved verdict that is wrong comes again, so only a fault of that one slow read passes. |
| The `OnTheNewJudge` tests ignore certainty across a pause | **Looser**, slightly | A violation that was open at the pause may lose its proof, even if the pause was short. The oracle still forbids a false one. |
| End-to-end tests accept `skew` beside wide bounds | Licensed, broadly | Section 12: "Time that a late frame leaves in doubt is `clear` only by its bounds." Needless skew passes too, wherever bounds were over half an epsilon wide. No violation is excused. |
| The polling test allows a proof after the outage | As strict | Only where a violation from before it resumes after an uncertain span. |
| The stories of changes | Licensed | "One that is untouched goes on", and "A group's violation or stretch that still holds goes on when members join or leave." A dropped silent member leaves a `gap`, and its violations come late: "Every wait ends". |
| Three stories and a test of `check` forbid a false proof. No cap on candidates. A late contest names each predicate. `mayStayUncertain` and two marks of a known bug are gone. | Stricter | Each had expected or excused a bug. |
| Forced premises: checkpoints, disks, roles, set-back clocks, stated dates, processes that outlast the history, a body in the probe for 429, the fifth release's fence and floor | As strict | The assertions stand, or follow the premise. `crowdOut` no longer retires processes, so it does not show that retiring frees history. |
| The upgrade from the sixth release lets a stretch cite another witness | **Looser**, slightly | Only if its time is reported as violated. The digest of that release's verdicts now has more fields. |
| `TestAContradictionIsNotForgottenBehindGreaterOnes` is expected to fail | An open bug | Its fix failed the oracle and was undone. The test's check is the same. |
| `promises.md` on `reported` | Stronger | Its exception is narrower. `limits.md` changed only a link. |

The reading also played 1,500 seeds of the new world `boasts`, which has one false offset. 3 have a false proof, 8 a missed violation (first 436), and in 17 the batching of events changes a violation or its certainty (first 116).
