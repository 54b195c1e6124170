# Slow clocks passed for a history, and proved what never happened

**Found by** a tester, at 29ccf4dc.

**How it showed.** Unmeasured senders proved states that lay 100 ms apart, in six ways: all were over 1 s slow in their first second, or over a minute slow for good; a backlog came
through a pipe, or from the Go SDK; a first request was quicker than the rest; or a count with `for` had its one live member elsewhere.

**Cause.** The guard for slow clocks applied only to a sender that was guessed to be live, from its lateness and the pace of its frames. The default was the unsafe answer.
A group's `for` never asked whether a third member was live.

**Fix.** The pacing is deleted. A sender is live unless it is over an hour late, or says that it sends a file, as `send FILE` does. Every proof by epsilon goes through `Start.Precedes`, and a group's sweep now tells it of live members.

| Way to mark a file | Outcome |
|---|---|
| Save no arrival | Not tried: a file dated in the future would go uncaught. |
| A field on each line | Nodes of the last release refuse an unknown field. Exports have it, so that `check` agrees. |
| A parameter of the request, saved as a negative `sequel` | Kept. Older nodes ignore both, so entries keep their version. |

A file whose process comes within 1 s of the present stays live, as before. Otherwise a backlog that was safe as a file would have begun to give false proofs.

**Tests.** `TestSlowSendersProveOnlyWhatTrulyHappened` compares seven forms of rule with true time, for senders up to 30 minutes slow, with any delays, cuts, steps and batches.
42 of its 120 seeds failed at 29ccf4dc. With only this fix it still failed, on [steps that arrivals had excused](reported-step-excused.md).
Its first checker let one true stretch bear out only one proof, and so blamed a stretch that is rightly reported again after a skew window. Each proof now uses up its length of true time.
See also `TestOneLiveMemberShowsThatSlowClocksSendNoHistory` and `TestARecentFileKeepsItsProofsButTheSameEventsPostedDoNot`.

`TestRecentHistoriesAreJudgedByEpsilonAlone` and the audit's case "both are histories" demanded a proof from events that a slow clock leaves too. Their successors demand it of a file, and forbid it otherwise.

**Cost.** Events that are posted or piped up to an hour late prove only an overlap longer than that lateness.
With all the fixes to clocks that came with this one, measured senders lose next to nothing. These are single runs of `bench --towers 100 --duration 20s` on four cores, and none missed a violation or gave a wrong one.

| `tidewell` | Proven | Possible | Time uncertain |
|---|---|---|---|
| 29ccf4dc | 72.7% | 27.3% | 0 |
| Now | 72.1% | 27.9% | 0 |
| 29ccf4dc, `--network` | 48.7% | 51.3% | 0 |
| Now, `--network` | 48.8% | 51.2% | 0 |
