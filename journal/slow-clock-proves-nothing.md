# A slow clock proves nothing

**The problem.** A plain HTTP sender whose clock was always 200 ms slow gave a false `proven`. Two towers held one channel 100 ms apart, and the readings put them together.
Nothing was `uncertain`, since such a sender's events and arrivals are exactly those of a good clock behind a 200 ms path.

**The rule.** Each incarnation keeps L, the least time from a frame's last reading to its arrival (`track/lateness.go`). A proof by epsilon counts each start as L later.
The time stays `clear` or `violated` as before, and only the certainty changes. The leaving of a slow member of a pattern counts as later too.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Doubt the clock? | Make its predicates `uncertain`, or only withhold proofs | Withhold. Every distant sender would be `uncertain` for good. |
| The margin | Epsilon plus L; the greater of the two; or L less the partner's | Epsilon plus L. Two senders that are equally late may be one slow clock and one slow path. |
| Which events count? | All that are saved when the verdict is due, or those up to the start's frame | Up to its frame. Later ones would make certainty depend on the order of saving, and `check` on an export would differ. The cost falls on a process's first state, if that frame is late. |
| And within that frame? | Up to the start, or all of it | All. Otherwise a first batch that ends at the present is not live, or makes a good clock as slow as the batch is long. Certainty then turns on how one arrival is cut into frames, which a node and `check` do alike. The oracle cuts at random, so its test of batching leaves out the proofs that turn on that. |
| A restart | Keep L, or begin again | Begin again. The next incarnation may be on another machine. A copy on another shard gets L from the memo. |
| A jump | Keep L, or begin again | Begin again. At first one reading that was an hour ahead made L nothing for good. The oracle found that, as a proof that turned on batching. |
| It was measured before | Count L from the cluster's time, or from its last place | From that place. The first try lost every proof of a restarted sender while the nodes were an hour fast. |
| Reuse the best lead that `arrivals` keeps? | | No. It outlasts restarts, and has steps and known errors taken out of it. |
| Who is live? | A process with L of at most 1 s, or that is measured; one whose readings have passed its first arrival; one that keeps pace | The first. The second takes each nightly upload after the first for live, and the third each paced replay. So senders that are all over 1 s late pass for histories. |
| In an `all` rule | The two clocks in question, or any member | Any member. Two clocks that are 1.5 s and 2 s slow proved a false overlap beside a live third. |

**Cost.** On loopback L is under 1 ms, so a plain sender's overlap must be that much longer to be proven. Measured clocks, and those with an `offset` that counts, pay nothing.

**Not mended.** The slow clock's true violations can still lie in `clear` time. `status` and the page name it, which is all that its events allow.

**Tests.** `TestASlowClockProvesNothing` for four kinds of predicate, `TestASlowClockProvesNothingAndIsNamed` on real nodes with three shards, and the oracle's `mayBeSlow`.
The oracle's first run under the new rule demanded a proof that was 0.35 ms past epsilon, from a sender that was 2.7 ms late.
