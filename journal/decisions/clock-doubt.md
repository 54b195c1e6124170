# What is known about a clock

## The problem

With good clocks the detector was sound. With bad ones it gave false `proven` and false `clear` verdicts in seven ways, and lost violations in two more.
Outside checkers found them on the real program. They had one cause: doubt was kept in five places, and each ended on something that is not evidence.

| Where doubt was kept | What ended it | Seen as |
|---|---|---|
| A sum of steps | A minute, or at once if nothing measured the clock | A Python process reported a step of 2 s, and was trusted from its next event. |
| The last narrow measurement | Any coarse frame of the *partner*, and eight of its own | A clock 43 ms out was `clear` for 4 s while a node was frozen, over nine true violations. |
| "Behind" after a step back | The readings' catching up | A clock 300 ms slow was trusted after 300 ms. |
| A pair's hold after an early message | The time of the sending | `proven` between two messages that each showed 65 ms. |
| The narrowest shared reference | It overruled all others | An offset of ±1 µs outweighed probes that showed 500 ms. |

The same timer made doubt last too long. A clock that drifted and was stepped *right* counted as having stepped wrong, for a minute.

## What was built

| Evidence | Kept in | Why there |
|---|---|---|
| Measurements, steps, offsets, arrival times | One `belief` for each process, in every chunk's memo | It then survives restarts, changes of rules and copying to another shard, and a chunk decodes the same again. |
| An early message | A `Dispute` in each predicate, and a summary in the receiver's track for new ones | It does not say whose clock is wrong, and what ends it depends on both processes. |
| A message that contradicts offsets | A flag on both ends' events | Bounds are used in eight places: proofs, horizons, walks, the sieve and more. One flag under all of them replaced eight conditions. |

A belief is a range for the clock, a sum of steps, and the clock's *usual* measurement. A new measurement replaces the range if it is narrow, no wider, or,
for a clock under suspicion, about as narrow as usual. Any other only pushes the range as far as it must.

## Options

Only the chosen ones were built. The rest fell to a counterexample on paper.

| Option | Counterexample |
|---|---|
| A latch in each pair: skewed until confirmed | An `all` rule has no pairs, and a change of rules makes new predicates. On a slow network nothing is ever confirmed. |
| Believe a point, the label's correction | If the cluster's wall time is 30 ms out and bounds are ±20 ms, two good clocks are pushed to 10 and 18 ms, and are skewed for good. |
| Let the yardstick for "as good as before" follow recent frames | An outage widens bounds gradually, so the belief would be given up a little at a time. It is frozen while the clock is under suspicion. |
| Keep old measurements on their references | References run on the raw clock, which leaves wall time by tens of ppm: epsilon in 100 s. Beliefs are in label time. |
| Flag the receiver of an early message until the next one | If the sender has gone, all the receiver's pairs leave the fast path for good. |
| List every run of early messages | With skew just over epsilon, runs begin and end with the jitter, at nearly the rate of messages. |
| Make contradicted offsets `uncertain` | Safe, but hides an overlap of a second for an error of 2 ms. They fall back to the declaration. |
| Call a leap any lead over two epsilons | The median wall time moves by more when a node dies, and within a heartbeat that cannot be told from a step. The limit is 1 s, and only a *rise* counts. |
| Distrust a clock that is ahead from its first frame | One node with a wrong clock would make every sender uncertain. It was chosen after all: see below. |
| Let a later message acquit a clock that went back | The sender may be on the same machine, and have gone back too. |

## What the oracle found

Seven faults and two kinds of change of epsilon became 12 worlds. Each fails on the first release within 14 seeds, and now holds on 10,000. They also found these in the new code,
which the scenario tests had missed:

| World, seed | Fault | Fix |
|---|---|---|
| `change-midway`, 756 | **A false proof.** A new `all` rule cited intervals that had ended under the wider epsilon, and proved them by the narrower. | It starts only from intervals that are still open. |
| `leaps`, 2 | A leap inside a process's first frame was missed, as there was no earlier arrival. | The frame's own earlier readings serve. |
| `hedges`, 8 | We had guessed that under a wide offset "no correction" gives the earliest label. That holds only for a slow clock. | A gap that could hold the leap is put down to it. |
| `denies`, 4 and 106 | A liar's messages cost its honest partners their offsets, although probes had shown who lied. | A message casts no doubt where other evidence explains it. |
| `slews-slow`, 2 | A clock that drifted by 5.6 ms, within its bounds, and was stepped right stayed astray. | A range no wider than epsilon acquits by its middle. |
| `slews-slow`, 368 | A gradual return was later taken for a jump, against an old narrow measurement. | Jumps are measured from the belief's source. |
| `offside`, 251 | Recalling disputes at each step before a pair began overrode what it had just read. | It recalls only after passing over events. |
| `slews-slow`, 3115 and 9649 | A step of 3 ms that undid an unseen drift moved the belief off a good clock. | A small step widens the belief, and does not move it. |
| `slews-slow`, 506 | Whether bounds explained a chain depended on whether its origin's frame was still held. To ignore such explanations broke `leaps`, 25. | The search waits up to 0.5 s for the frame that releases it. |
| `leaps`, 1507 | An `all` rule repeated a witness after a skew window past a member's end, where no doubt is published. | The search stops there. |

One finding was no fault. In `slews-slow`, seed 1838, a clock on its way back was 8 ms out under bounds of ±3 ms, and a violation was missed. Its measurements were as good as
before, and allowed agreement. The audit now excuses such intervals on slow networks, and the docs list the case.

The shard's test with extreme input found that replicas could differ: a step back undid a leap only when its chunk was read again. Any decision that depends on
live state must be recorded with its reason, not inferred from its effect.

The audit for doubt that *outlasts* its cause found four of the nine. The old worlds asked only for safety under a bad clock, which uncertainty for ever satisfies.

## The second check

Someone who had not written the code then found eight more wrong verdicts on the real program. The oracle had missed them because its worlds had one fault each, one
lifetime of rules, and an audit that shared the code's idea of evidence: a direct message.

| Fault | Cause | Fix |
|---|---|---|
| With measured clocks, a double leader of 1 s was `clear` after a change of epsilon or a join | Only a skew window that a predicate had swept itself moved an interval's start off a bad reading. The first guess, a seek by raw readings, was wrong. | A predicate that passes over events applies the same test to the open intervals. |
| Clocks that claimed ±1 µs leapt a year, and took the verdicts with them | The leap was seen, and the same offset on the next event acquitted it. | An offset counts only if its event can precede its arrival. |
| Clocks that began a year ahead, or crept 4 s ahead, did the same | The ceiling on labels was the greatest lead so far plus 1 s, so the clock under test set it. | It is arrival plus 1 s, and rises only when arrivals are seen to go back. |
| Steps of 4 ms every 5 s were forgotten | The sum leaked at 1 ms a second to allow for drift. That was a timer. | No leak. Measurements or prompt frames excuse the steps. |
| A clock that went back across a restart was trusted | Incarnations may overlap, so it was not counted. | It counts if there are arrival times, which acquit an overlap at the next frame. |
| A message 65 ms early under 100 ms was lost at 5 ms | Evidence was kept only as a verdict on it. | A track keeps each sender's latest message if it was early at all, and its deepest dip. |
| Skew shown by a → c → b was ignored | Only the last hop was a dispute. | A receipt with a dragged HLC is followed back through its relays. |

These options were also settled on paper.

| Option | Why not |
|---|---|
| Keep judging clocks that began ahead, with labels shifted by their lead in whole seconds | It would keep a cluster with a slow clock useful. But the shift must then enter beliefs, offsets and hulls, needs its own way to end, and calls time clear on clocks that may be a year out. The price of `uncertain` is that one case, which a measurement ends. |
| Find a chain's origin from the HLC alone | The HLC is the greatest reading on the way. In the reported case that was the relay's, 1 ms after the origin's. |
| Ask the existing walk whether a's first late event precedes the receipt | It needs a's event saved, a walk for each member of an `all` rule, and its pruning assumes that the two clocks agree. One bounded search gives every process's newest stamp. |
| Follow chains when events are saved | A relay in another shard is fetched only for a predicate that waits, and verdicts would depend on the order of arrival. |
| Doubt all of a receiver's predicates after an early message | One fast clock would make all its neighbours' neighbours uncertain. |

The oracle now audits chains, and has a world in which offsets deny a leap. On the first version of the chains it found that a later chain ended a direct message's dispute,
and that a chain from a clock already known to be bad prolonged doubt. The shard's test with extreme input found a crash in a late pair that waited for a relay.

The first test of a pending epsilon passed without the fix, since an export fills in the times of stamps. It now looks at verdicts.

The Python client's live test failed 1 run in 6 with six busy loops on its two cores. A fifth to a third of its frames were then 4 to 18 ms wide, and the rest under 3 ms. One such frame makes a span
`declared`, and the run has only three clear spans, so the monitor was right. The test now asks for bounds that can confirm epsilon, not for a lucky span.

## A step just over epsilon

`TestCrashDuringSkewSpike` failed once on two starved cores: a tower that had stepped 7 ms, against an epsilon of 5, had true violations inside `clear` spans. Its schedule,
three at a time beside four busy loops on two cores, broke a promise in 5 runs of 36, once with a false `proven`.

The first guess was that a lopsided measurement had acquitted the clock. It had not. Two clocks count as *sharp* when each is known to within half of epsilon, so that clocks which step together
are judged again. Such a pair was then called skewed only if its ranges *proved* skew, and 7 ms less two widths of 1.2 ms does not. The burden of proof was on the wrong side.
After a step, the ranges must now rule skew out. The same schedule then held in 45 runs of 45, and all seven missed violations lay in `uncertain` spans when their events were checked again.

## Chains outlive their predicates

A third check found three faults with one cause: a chain was evidence only for the predicate that swept it, and only within 5 s.

| Fault | Seen as |
|---|---|
| The relay's events came 6.5 s late | The wait ran out, and 200 ms of skew gave false `proven` and `clear` for good. |
| Epsilon was lowered, or the events expired before a rule began | The same. A later predicate searched again from the receiver's last dragged event, which was not flagged, or gone. |
| A later chain had ended the dispute | That search found the early chain and not its answer, so good clocks were in doubt for good. |

Each receiver now follows chains as they are saved, and keeps the outcome for each origin, as it does for direct messages. We had rejected that above, as a replacement
for the predicates' own search. As a summary beside it, the objections fall: a predicate still waits for relays and has them fetched, so the order of arrival matters only after 5 s.
A receipt whose relay is missing is listed under the relay's name, and searched again when that saves. Until then an overdue relay is a *suspected* dispute, which ends as any other does.

These options were settled on paper.

| Option | Why not |
|---|---|
| Wait for the relay without limit | A sender that stamps messages and never reports would stop all verdicts, and retention with them. |
| Stay `clear`, and doubt from the relay's arrival on | It repairs the future, but publishes false verdicts meanwhile, on the strength of a timer. |
| Let predicates write their findings to the track | Hands run at once, and in the reported case no predicate existed yet. |
| Sum chains up just before they expire | The relay's events may expire first, and it does nothing for a lower epsilon. |
| Search at every receipt | One clock a year ahead drags every HLC, and each search then takes its full 256 steps. Searches are paid for by events, four steps each, with 64 searches of credit. |

The first version ended a suspicion when the relay could save no more. Giving up on a silent relay is such a case, and is only a longer timer, so those now stay.
A chain between two clocks that claimed offsets was never searched for, unless its relay claimed one too. The summary now checks it against the offsets, as a message is.

We had also assumed that the SDK gives no stamp its time on good clocks, so that they would never start a search. It does when a sender is held up, which is just when relays are late,
and the searches that a late relay resumed were not paid for. Under the storm load they took 84% of a node, on one core. Every test passed, and only the live benchmark showed it.
A measured receiver now searches only if an HLC is more than epsilon ahead, and resumed searches are paid for like the rest.

## Cost

Timings on a shared machine varied by a factor of two, so these are shares of one profile: 600 towers with an `all` rule, `BenchmarkTowers/wide`.

| Part | Share of the detector's time |
|---|---|
| Making each frame's clock, with the belief | 1.5% |
| An `all` rule's skylines for every reference | 2.4% |
| Disputes and checks of offsets | Not seen. Without early stamps or offsets they are a comparison a frame. |

## Delay or drift

The third check also found that any step back was taken to undo a leap, that repeating an offset undid a step, and these:

| Fault | Cause | Fix |
|---|---|---|
| Two clocks 200 ms apart claimed ±1 µs, a message showed it, and a restart made them `measured` again | The flag on contradicted offsets ended with the incarnation. | It has no end. We considered letting a different claim end it, but one that differs by a microsecond is the same lie. |
| Readings went back 4 ms twenty times, unnoticed | Only the deepest dip was kept. | Dips add up. Threads that race to report cause dips too, so each is refunded unless frames arrive that much later half a second on. |
| A step of 30 ms was forgotten once posts took 30 ms longer, and one of −200 ms when a backlog ended | Arrivals were compared with one number, the best lead ever. | `path` follows the delay. |
| A good clock stayed in doubt for good once its posts took 20 ms longer | The same | The same, for steps that undo drift. After a restart, only where the new frames rule out half of the overlap. |

The last two pull against each other: with one yardstick, any tolerance that frees the good clock also frees the bad one. What separates them is *how* the lead moved. Drift is gradual and comes before the step.
A delay can be sudden, and can come after. Arrivals are also one-sided: a high lead proves that a clock is not behind, and a low one proves nothing.

The first version added every sudden move of a window's best lead to the yardstick. It passed every scripted test, and failed the first live run. A simulation with jitter showed why.
The figures are runs of 20 that ended `clear`, at an epsilon of 5 ms with a frame every 20 ms. Jitter is exponential. Hiccups add 15 ms for 0.6 s, about every 2 s.

| Clock and path | Wanted | Best lead only | Every sudden move | Chosen |
|---|---|---|---|---|
| Steps undo drift; jitter 6 ms and hiccups | 20 | 20 | 16 | 20 |
| The same, and 20 ms slower; jitter 2 ms | 20 | 0 | 20 | 20 |
| The same; jitter 6 ms and hiccups | 20 | 0 | 1 | 14 |
| Three real steps of 4 ms, and 20 ms slower; jitter 2 ms | 0 | 0 | 0 | 0 |
| The same; jitter 6 ms and hiccups | 0 | 0 | 16 | 4 |
| Two real steps of 4 ms; jitter 6 ms and hiccups | 0 | 0 | 3 | 0 |

Each hiccup left a little error behind, and the yardstick wandered. Now a fall is on trial for eight windows and leaves no trace if it ends, and the best lead is used unless the path has moved by over epsilon.
The best lead alone looks safe here only because 12 ms is not 20: it freed a bad clock every time that the two were equal. With two frames a second and 4 ms of jitter, the chosen way is still wrong in up to 5 runs of 20
for such bad clocks on a slower path. It is also worse than the best lead for a good clock that drifts by 3 ms a second, which it frees in 12 runs against 19.
On an overloaded machine, the real program freed that clock promptly in 11 runs of 16 after its path had slowed by 20 ms. In the two failures that we read, the delay had also fallen
by a few milliseconds during the first steps, so the lead rose as it does with real ones.

## When the cluster's own time is off

Under `verify` between machines, towers whose clocks had frozen and been set right stayed `uncertain` for over a minute, until the run ended. No test on one machine showed it.
The verdicts' `from` lay 50 ms before the readings that they cited: the nodes' wall time was that far from the towers'. On a slow network, doubt ended only with a measurement
that put the clock back where it was *and* near the cluster's time, which no tower was. Over loopback, narrow measurements end it in another way.

Being back where it was is now enough. That place must then be from before the step, so a first measurement that follows a step gives only its width.

### The usual place

That mended one use of the cluster's time, and `verify` between machines still broke P5 and P2 in every run. We reproduced it on one machine with the nodes' clocks 50 ms off and
2 ms of delay: 32 findings against P5 and 14 against P2 in 33 s, and none afterwards. In a simulation with bounds about as wide as epsilon, a clock that had drifted or frozen was doubted for all but 0.3 s of the 7.8 s that followed.

The "place from before the step" was the last narrow measurement, so it had followed the clock into its drift. The step that set the clock right then took it *away* from that place. It stayed astray for good,
and was judged only in the moments when both ranges were sharp. Those were the short spells of doubt.

| Option | Outcome |
|---|---|
| **A home for each clock, which follows it at 100 ppm** | Chosen. It needs nothing from other processes, so a chunk still decodes alike anywhere. |
| The median of all processes' places | The most general, but it depends on the order of arrival and on the shard, must be recorded for each decision, and is undefined for two processes. |
| Compare with the partner in each cell, and keep nothing | The clock would stay under the stricter test for good, and flap with the noise. |
| Acquit any step so large that it would show | Against a partner whose bounds are wider than the step it would not show. So the step leaves a *tolerance*: the widest partner that it would show against. This covers a clock that began wrong, and so has the wrong home. |

The simulation then found a second fault, with no bad clock at all. When the cluster's time jumped by 6 ms while one process's frames were held up, its belief stayed in the old time and its partner's moved: 0.7 s of doubt.
A jump of `wall` on the same reference now moves the belief too. It may be only one node's guess, so the old place stays possible while the measurement allows it.
That may be what failed `TestWrongClockOnAMonitorNode` on busy hosts. We could not show it: 32 runs of its schedule beside busy loops, or with processes paused at random, gave no false skew before the change either.

## Offsets that deny a step

An offset that merely *differed* from the last counted as news, and a restart forgot the last. So a lie that varied by a microsecond excused a step of 200 ms. If a step lies between two offsets
that do not differ by it, one of them is false. The later one now counts only if it has moved by half of the step, which leaves room for a clock that is already being slewed back.
Letting it count once enough time had passed for a slew was rejected, as a timer. Arrivals that are as prompt as ever for a second do bear it out.

## Ahead by under a second

One clock's lead over its arrival accuses it only beyond 1 s, because the cluster's time may be slow. But then every clock has that lead, less its delay. So leads are now compared between partners.
A partner is allowed twice its own best lead. Allowing only once would call two good clocks skewed at a slow cluster whenever their paths differ by epsilon. Allowing any lead at all to excuse any other would
trust a clock 900 ms ahead beside one that is 3 ms ahead. What remains needless takes a cluster that is slow by over epsilon, and a path that hides more than half of that.

## Jumps on a path that has slowed

A leap that was undone, or one late report, was acquitted only by a frame as prompt as the best ever. The figures are runs of 20 with any wrong time, at an epsilon of 5 ms with an event every 10 ms.
Jitter is exponential, with a mean of 0.5, 2, 6 and 20 ms. The last two also have hiccups of 15 ms. "Slower" adds 20 ms from 1.5 s on.

| Clock and path | Before | By single frames | Chosen: by windows |
|---|---|---|---|
| Good: one late report, slower | 20, 20, 20, 20 | 0, 0, 7, 11 | 0, 0, 6, 3 |
| Good: a leap that is undone, slower | 20, 20, 20, 20 | 0, 8, 14, 19 | 0, 0, 5, 8 |
| Good: every fifth report is late | 0, 20, 20, 20 | 0, 7, 20, 20 | 0, 0, 11, 20 |
| The same, slower | 20, 20, 20, 20 | 15, 20, 20, 20 | 0, 0, 11, 20 |
| Bad: ten small steps back | 0, 0, 0, 0 | 0, 0, 0, 11 | 0, 0, 0, 0 |
| Bad: 18 ms back | 0, 0, 0, 0 | 0, 0, 1, 3 | 0, 0, 0, 0 |
| Bad: a leap that is undone 12 ms too far, slower | 0, 0, 0, 0 | 0, 0, 2, 3 | 0, 0, 1, 1 |
| Bad: the same, 12 ms too little | 0, 0, 0, 0 | 0, 0, 7, 5 | 0, 0, 0, 1 |

The first version sized each jump, and checked each dip, by the frames on its two sides. It passed every scripted test, and only this table showed that jitter then excused real steps.
The chosen one never compares leads across a jump: it adds up how far the best lead fell *between* jumps. Dips are counted as before, until a sender has been excused three times in quick succession.
The price is in the last two rows, where a hiccup at the moment of the return is about the size of the miss.

A restart that overlaps just as the path slows stays in doubt. Its twin is a clock that went back in the restart and whose first frame was slow, and first frames usually are.

## Long chains

[A later design](chains.md) replaced what this section describes.

We looked for a way to follow every chain to its end, and found none that one fast clock does not make ruinous.

| Option | Why not |
|---|---|
| No limit | Once a clock 8 h ahead has dragged the HLCs, each receipt reads all history since. |
| Stop at the origin's own HLC | Exact, and used to skip searches. It bounds nothing if the origin is not dragged, or the drag is under a second old. |
| Remember how far each relay was read, for each receiver | Exact, and linear for one receiver. But all are dragged, so it is a vector clock: processes times events, for as long as the drag lasts. |
| A second HLC that leaves out clocks known to be fast | The likeliest real fix. It must be computed in causal order, across shards, for every event. |
| Doubt whenever a search is cut short | One fast clock would make all unmeasured pairs uncertain. |

Arrivals do tell a slow receiver from a fast third clock: only the first has frames that seem late by the HLC's lead. So a search that is cut short there leaves doubt, as a lost relay does.
A fast origin is mostly shown by its own arrivals. The docs list what is left.

## Beyond the usual seeds

The oracle on 4,000 seeds, in place of 60, found four faults that were older than these changes.

| World, seed | Fault | Fix |
|---|---|---|
| `unsteady`, 709 | **A lost violation under `clear`, on good clocks.** A slab swept the second side's events of one label, and the first side's next frame repeated that reading. | Those events wait for the first side's next. |
| `offside`, 746 | No chain was followed during a message's dispute, so one was lost when an *older* message ended that. | They are followed then too. Taking the chain from the receiver's summary made verdicts depend on the order of arrival. |
| `offside`, 1947 | The summary kept only a run's first early chain, so a later one's message ended it on coming again by a slower way. It also dropped a chain whose relay came after a later one's. | It keeps the latest sending, and goes back to the earlier receipt. |
| `change-midway`, 902 | The summary kept a chain that a later message to the same event had answered. | It checks that, as a predicate does. |

## Stalls

[The sixth check](../measurements/sixth-check.md#clocks) saw one false `clear`, of 0.2 s, on a clock that crept 4 s ahead. We guessed that a stall had made its frames look punctual. A sweep of single stalls over frames of one event found nothing.
With several events to a frame, which is what a stall makes a sender post, the same shape of verdicts appeared. A lead counted against the partner only up to 1 s, and as a leap only from the first *event* past 1 s.
In a frame that crossed that line, the earlier events had neither. On a live cluster, posts of 17 events gave the false `clear` in 2 runs of 2, and none in 2 afterwards.

The guess was right about other clocks. `TestStallsAcquitNoClock` plays 18 lasting faults under random stalls of the sender or the node. The old code decided time after the doubt had begun, or never doubted, in 905 runs of 3,600.

| Fault | Cause | Fix |
|---|---|---|
| Any backlog of 0.75 s acquitted a clock that was under 1 s ahead | The proof was the best lead of three windows: a timer. | `ahead` keeps it. |
| Two stalls acquitted a leap | Two frames in the band, a second apart, were enough. A backlog passes through it going in and coming out. | The frames between must keep pace. |
| A reported step back was excused when a stall ended | The end of the stall counted as the drift that the step undid. | Only a gradual rise is drift, and a lowered yardstick must be kept to for 1 s. |
| A clock 900 ms ahead was trusted 200 ms behind | Any lead within half of the old one counted as right. | It must be no later than the sender's usual frames. |
| A step back of 20 ms at a cluster 50 ms slow | The same | The steps must account for three quarters of the lead. |
| A clock that had once been measured, or gave offsets, could overshoot or creep | Its old place overruled its arrivals. | Both count. |
| A false offset acquitted a clock that had been measured wrong, once measurements stopped | It replaced the belief. | It must first agree with the last measurement. |

The strict option is that no arrival ever lowers the proof. It has no wrong answer. But a cluster that was slow and is set right makes all frames later by just their lead, so every plain sender would be in doubt for good,
as would any clock that is slewed back. That was settled on paper. The price of the chosen way is a delay that equals the error and stays steady: 20 ms ahead on a path that slows by 20 ms is `clear` in 10 runs of 10, before and after.
A clock that is slewed back while its path slows now stays in doubt, where it was freed in 10 runs of 10.

Late reports on a path that has slowed left good clocks in doubt for good. These are runs of 10 still in doubt at the end, with an event every 10 ms, 20 ms of slowing, and exponential jitter of 0.5, 2 and 6 ms.

| Good clock | Before | Now |
|---|---|---|
| A dip of 4 ms every half second | 10, 10, 10 | 0, 0, 5 |
| Dips of 10 ms for 2 s, a second after the slowing | 10, 10, 10 | 0, 0, 0 |
| One reading 300 ms old, as the path slows | 10, 10, 10 | 0, 0, 0 |
| One reading 30 ms old, or a restart that overlaps, within 0.2 s of the slowing | 10, 10, 10 | 10, 10, 10 |
| Steps back that undo drift | 10, 9, 6 | 0, 0, 0 |
| A leap that is undone 0.3 s before the slowing | 0, 0, 0 | 0, 5, 10 |

## Left open

- On a slow network, a clock that slewed away and back can stay in doubt after its bounds show it good again: `slews-slow`, seed 23341, of `TestBadClocksAreSafeAndUncertain`. That was [fixed later](../bugs/k17-needless-doubt.md#a-clock-that-slews-away-and-back-and-then-closes).
- A message does not end the doubt that a step began, so the good clocks in the docs' table need a measurement or an offset.
- A process whose offsets were contradicted is judged on the declaration or by measurements for as long as its name is kept, even if it was the honest end.
- An offset that denies a step of under epsilon stays widened by it until a measurement comes, or the steps add up to epsilon and arrivals excuse them.
- A clock that began wrong at a cluster whose time is off keeps the wrong home. A later fault of under about three epsilons then needs sharp bounds to be judged again.
- When the cluster's time goes back by under 1 s, unmeasured pairs are in doubt until both have sent a frame.
- A fast sender that never reports leaves its receivers' unmeasured pairs in doubt until a message passes between the two. A later predicate suspects them again, until the next one.
- Whether a third process's verdict used an offset that was later contradicted depends on the order of arrival.
