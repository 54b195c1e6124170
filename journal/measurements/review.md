# What an independent reading found

The code was read against what it relies on, by someone who had not written it. Then two kinds of input were tried:
`TestExtremeInputNeitherStopsNorPartsReplicas`, which applies one log to a steady replica and to one that keeps restarting, and the
same sort of events as JSON, through `skewmon check` (200 traces) and through 18 clusters of one and of three shards.

## Faults

| Fault | How it showed | Cause | Remedy |
|---|---|---|---|
| Replicas numbered their verdicts differently | 9 of 301 seeds | `Needs` remembers its last answer, which can be older than a new search gives. A restarted replica had lost it, so it expired other history. | The answer is in the checkpoint. |
| A wide rule never finished | 54 of 151 seeds timed out in it | With any change of clock ahead, it went 100 ms at a time, also across a leap from 1970. | It goes to the next change at once. |
| One entry took over 20 s | 1 seed, with 4 processes | The search for a witness forked at each restart within epsilon. | After 64 forks the moment is `uncertain`. |
| One entry could exhaust every replica's memory, at every start | Reading | The limit of 2,000 on a `pairs` group did not count what a pattern matched. | Such rules, and the process that would pass the limit, are refused. |
| 2,000 processes joining an `all` rule took 206 MB and 36 s | Reading, then a trial | Each left a predicate over all before it. | Short-lived groups of a crowd are dropped: 6 MB and 0.8 s, on a busy machine. |
| A change `--from` tomorrow blocked any change today, and nothing expired until then | Reading | Predicates that were waiting to start counted as having decided up to their start, and needed all since their creation. | A change withdraws a pending one, and waiting predicates need nothing. |
| A shard's refusal of rules counted as success | Reading | The node looked only at whether the entry was stale. | The request gets the error. |
| An export that `check` refused, and a 500 from `explain` | 11 of 18 clusters | A short stamp was filled in from the event that it named, even if that one's HLC was not below the receiver's. | Such a stamp stays short. |
| A condition could depend on the node | CEL's source | `getHours("Local")`, or any named zone, reads the machine's zone files. | Only UTC and offsets are accepted. |
| Every alert started four minutes in the future | Alertmanager's source | It takes a missing `startsAt` to equal `endsAt`. | The start is sent. |
| `{"double": "NaN"}` was refused | Python's encoder | The parser matched the text without the space. | It reads tokens. |

The first remedy for pending changes was wrong. It took a predicate that stood at its own start to have decided nothing, but a clock
that steps back moves that start. The same test caught verdicts out of order, and a flag now says whether a predicate has advanced.

## The registry, the sieve and the crew

These were read later, in the same way. `TestARegistryChangesNoVerdict` gives some of 18 processes one mishap after another (late, paused, restarted, stepped
and so on), and requires a `pairs` rule to give the verdicts of a `neighbours` rule over the complete graph, also on a replica with three
cores that keeps restarting.

| Fault | How it showed | Cause | Remedy |
|---|---|---|---|
| A large `pairs` rule lost proven violations | 8 of 8 seeds in which the cluster's wall time steps by 60 ms | The registry compares labels, and processes learn of such a step one by one. | A pair leaps only while both sides' labels stand alike to their readings. |
| A crowd was called clear while it was violated | Reading, then a test | A lapse that was read on a clock an hour ahead left a bar an hour long, which stayed when the clock came back. | The sieve is emptied when a leap is undone. |
| Withdrawing four pending changes stopped every replica | Reading, then a test | Retiring a parked pair started its successor beside the version that still ran, and took that one out of the registry. | A withdrawn predicate starts no successor. |
| A failed read of history was a panic | Reading, then a test | A successor reads events as it joins the registry, and that was outside `Guard`. | It is inside. |
| With a change dated tomorrow, no pattern's newcomer was judged until then | The comparison | A newcomer's pairs began when the newest rules did. | They begin when their own group did. |

No two replicas differed. That includes 240 logs with mixed mishaps, silence, expiry and shards, and the test of extreme input with several
frames in an entry: 600 seeds with 20 processes, 80 with 70, and 20 under `-race`. The oracle agreed, over up to 500 seeds a world, with a build in
which every `pairs` rule is lazy, every `all` rule sifts, and the walk's floor counts from the first step. The mixed logs do not
compare exactly with `neighbours`: when a silent process is sealed, and how much of a quick restart is a gap, depend on when a pair runs.

## The later changes to the detector

Reading them, and 1,500 fresh seeds of every world, found what [ends-and-returns.md](../decisions/ends-and-returns.md) lists. There were three more faults:

| Fault | How it showed | Cause | Remedy |
|---|---|---|---|
| A violation was missed after a restart in an outage | 1 seed | A restart was marked by an impossible reference, which a carried bound on reference 1 also gave. | The restart's own flag is used. |
| An `all` rule was `proven` or `possible` by batching | 1 of 4.1 million violations in a black-box run | A close with carried bounds hid an earlier heartbeat's proof by epsilon. | Earlier events count for both kinds of proof. |
| A silent group was sealed one member a second | The same run | Only the member that was waited for was given up on. | All that are as silent go with it. |

The audit had allowed a raised `from` and a gap after a final end in any world with ends. It now allows them only where the detector cannot know that a process returns.

A third reading found the oracle no weaker for those changes. One test of a crowd had come to catch up only in `Finish`, and again does so live. The oracle's groups are too small to be crowds,
so it was run on a build with a crowd of three, a guess at every seek and steps 64 times shorter: 400 seeds of each short world with a group agreed. The faults that it did find were in
[coarse bounds](../decisions/clock-bounds.md#what-a-second-reading-found), which no world had held to its clear spans.

## Found in order

- **Raft.** Votes and acknowledgements wait for the write before them, entries are applied only from the disk, and the term is saved
  before the entries.
- **Files.** Every creation and renaming that matters is followed by a sync of the folder. After a failed sync the tail is cut and
  written again.
- **CEL.** The fast path agrees with it on overflow, mixed numbers, NaN, and errors under `&&` and `||`. Of 24 conditions that pass a whole state
  where it does not belong, none gave an answer or message that depended on map order.
- **chrony and the monotonic clock.** The bound is chrony's own formula. A machine that sleeps shows as a step.

## Removed

- The matcher for `a.f == b.f`, since `track` classifies small states from a table.
- Two of the three varint readers. `BenchmarkTowers/tidewell` gave 351 ns an interval before both changes and 350 after, each the best of three
  on a busy machine.

## Left as it is

- One opening is matched against all that lies within epsilon in a single step. With an epsilon of an hour, 300 entries took up to 9 s.
- Nothing recovers from a panic in `Apply`. No input was found that causes one.
- Names, incarnations and `RULE/via/C` predicates are never forgotten: see [storage](../../docs/storage.md).
- One process that gives no bounds and leaps hours ahead can leave a registry's every guest unsure for those hours (3 of 6 seeds had 15 or more of
  18), since a shelf remembers the latest end that it dropped. Verdicts stay right, and come as slowly as without a registry.
- A lazy pair learns of a change of rules at its next patrol, so its successor's first violation can be a second late.
- A process that appears while a change to its own rule is pending is judged only from that change on.
- With two changes pending, a predicate that waits for the earlier one counts as having decided up to it, so a third cannot apply sooner.
- After 128 steps under dragged HLCs, a walk trusts that the pair's own clocks agree: see [a slow relay](../decisions/ends-and-returns.md#a-slow-relay). Made to do so from
  the first step, it gave a false violation only in the oracle's world where one of them leaps with no bounds.
  Walks now stop by arrivals, and `TestALongWalkUnderDraggedHLCsFindsTheHandover` finds no such violation.
