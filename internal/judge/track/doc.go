// Package track keeps each process's saved events in a form that is quick to
// compare: numbered by position, labelled with a corrected time, and marked
// where the state or the clock is in doubt. It answers whether one event happened
// before another, and what messages show of their clocks. Package skew weighs the
// rest of the evidence about a clock.
//
// Only recent events stay in memory. Older ones are decoded again from a
// History, and come out the same, so no answer depends on what was cached.
//
// # Doubt
//
// The monitor keeps one belief about each clock, which a shard that begins to copy its process inherits. Only
// evidence changes it: time, coarse or missing bounds, a new incarnation, a change of rules and a restart of
// the cluster do not. While it shows skew, the clock's predicates are uncertain. A predicate also keeps the
// skew that it has measured between its clocks, and a pair keeps what messages have shown, across changes of
// its rule. A new one takes it from the last fine measurements of its clocks. A step, a message or a chain
// that a wide epsilon allowed counts once epsilon is lowered. While such a change is pending, clocks are
// measured by the narrower epsilon and the greater max_drift.
//
// Each of these begins a doubt:
//
//   - Bounds that show more than epsilon, on any reference that two clocks share.
//     It ends with: a measurement that is about as narrow as the one that showed it, or that rules that skew
//     out. Or a step or slew that sets the clock right. While the other clock's path has slowed, a slew must
//     be quicker than 1,000 ppm, or it may be the nodes' drift.
//   - A step of more than epsilon, or smaller ones that add up to that, however slowly.
//     It ends with: a step that undoes it, or a usual measurement that puts the clock at the cluster's time
//     or back at its usual place. Offsets that own up to the step, and then show it gone. With no
//     measurement, arrivals that show that the steps only undid drift.
//   - A reading that goes back by more than epsilon, also across a restart, or smaller dips that add up to
//     that while frames arrive that much later.
//     It ends with: the same. With no bounds, one frame that arrives as promptly as ever, by its own
//     readings, and so soon that half of the step is ruled out. After a restart, small dips or late reports,
//     the first is enough, and within 1 s so is the second.
//   - Readings that are ahead of their time of arrival, by over epsilon more than a partner's clock can be.
//     That is its measurement, or else its offset, if any, plus twice what its own readings still show beyond
//     that. Any reading of a frame counts, and any size of lead.
//     It ends with: a measurement, a step back by as much, offsets that own up to it and then show it gone,
//     or eight frames over 0.75 s that keep pace and are no longer so far ahead.
//   - An offset that reaches over epsilon from true time, against a partner that reports none.
//     It ends with: an offset that does not. Measurements that confirm epsilon, or that put the partner
//     within epsilon of all that the offset allows while the cluster's time does not slew.
//   - A reading over 1 s past its time of arrival, on a clock that nothing measures, whether it leapt, crept
//     or began there.
//     It ends with: a measurement, a step back to where it was, or frames that keep pace for over 1 s and are
//     no longer so far ahead. Meanwhile its verdicts' times stay with the cluster's.
//   - Such a reading in a stamp, over 1 s past the arrival of its receipt or of any event that follows that,
//     however late the sender's and the relays' frames are. Through rounding, 0.9 s may do.
//     It ends with: a measurement, steps that leave it under 1 s ahead, or a later message from it that is
//     not early, to that receiver or in a shard that has the sender. Shards hear of both within about a
//     second, and half a second more each time the chain crosses shards.
//   - A message that arrives more than epsilon before it was sent.
//     It ends with: moves of the two clocks that leave at most epsilon of that skew. Bounds show a move.
//     Without them it takes two of these: steps, arrivals, and an earlier step that the move undoes. Or
//     measurements that confirm epsilon, or rule out half of what is left. Or a message the same way that is
//     not early, and left after every early message or chain: between measured clocks, their coarse range
//     must also have fallen by half of what is left, or rule it out.
//   - A chain of messages, through any processes, that ends more than epsilon before it began.
//     It ends with: the same, or a later chain the same way that is not early.
//   - A message whose HLC is more than epsilon ahead, from a relay whose events are over 5 s late, or were
//     never saved. It may end such a chain.
//     It ends with: the relay's events, if they show none. Else the same as for a chain. Giving up on the
//     relay ends nothing, nor does its restart. Clocks whose measurements confirm epsilon are not doubted.
//   - A new rule, if its process's HLC was more than epsilon ahead at receipts that expired unsearched. Any
//     of them may have ended such a chain.
//     It ends with: a later message or chain that is not early, or measurements that confirm epsilon or rule
//     out more. A rule that replaces one over the same group is spared, unless it lowers epsilon. So is a
//     partner that began later.
//
// A measurement excuses a small step as it comes. But the steps still add up, as far as the range has moved
// with them, until a narrow measurement puts the clock at the cluster's time. A clock's last place outlasts
// its restart. It can then keep a partner in doubt, but ends none. If the new incarnation is not measured,
// that place still corrects its verdicts' times. It also contradicts an offset that is over 1 s from it,
// until arrivals are nearer to the offset, or put the clock over 1 s above that place. With no offset, a
// place that is over 1 s out is dropped once arrivals show no error. If a clock has fallen behind when its
// process closes, or its last frame is over epsilon later than those before, the doubt lasts until its last
// frame arrived. So it does after an unreported leap, and as far as a wide offset allows.
//
// While a clock stays where a step put it, its predicates are judged only if the bounds rule out skew, as
// when both clocks stepped alike, or if both clocks are known so well that a step of that size would show.
//
// A reported offset is a claim, and yields to other evidence:
//
//   - A measurement, by however little: it proves, refutes and confirms nothing, even after a restart, until
//     an offset agrees with that measurement. One that is over 1 s from it counts again once arrivals agree
//     with it to within epsilon. A later measurement ends that only if it is as narrow, or shows that the
//     clock has moved. Measurements go through the cluster's time, so nodes whose clocks are off cost such a
//     process the use of its offsets.
//   - The time of arrival: no offset acquits a clock while it stays too far ahead of that. If one clock's
//     readings pass their arrival and offset by more than its partner's do, their range widens by twice the
//     difference.
//   - Steps that its width covers, and that it does not follow: they add up, as far as arrivals have moved
//     with them. Past its width it proves and refutes nothing, and past epsilon too they count as one step.
//   - A step: the offset widens by the step. A later one counts only if it has moved by at least half of the
//     step, even after a restart, or once a measurement or arrivals have excused the step.
//   - A message, which by both ends' offsets arrived before it left: neither end's offsets prove, refute or
//     confirm anything from then on, even after a restart, until its name is forgotten. They can still show
//     skew. Stamps that the SDK saves without a time need the sender's event to be read, and are checked at
//     every 16th event, or all by check. Every shard that judges either end hears of it within about a
//     second. Where no shard has both ends, the quickest message of each 3 s is checked.
//   - A chain of messages that was too dear to follow, and by its HLC may have done so: the offsets of its
//     receiver, and of every process that it could contradict, prove nothing from then on.
//
// The declared epsilon is a claim too. If arrivals show one clock over epsilon further ahead than the other,
// a proof by epsilon must also clear that difference. It must also hold if each clock is where its offset
// says, and one that gives none is within epsilon of right. If a clock gives none, and its measurement
// reaches over epsilon from the cluster's time, the proof must hold wherever that allows it to be. A proof or
// refutation that is withheld leaves the violation possible.
//
// # Chains of messages
//
// A predicate follows each chain that could be early to its origin, however long it is, and whether or not
// its stamps have times. The rule's account pays for that, so it can make a verdict late. It needs doing only
// where an HLC is more than epsilon ahead of its reading, and measurements do not confirm epsilon. A pair
// then waits up to 0.5 s for its other process's next frame. A large group searches once for all its members,
// and its clear spans wait up to 5 s for a member whose stamps have arrived before its events.
//
// A new rule first follows the chains in the events that are kept. A chain whose relay was over 5 s late
// counts from when that is saved. Only a summary outlasts the events. It leaves out stamps without times, as
// the Go SDK's are, and any search that would slow saving. A rule that begins after such receipts or their
// relays' events have expired doubts the receiver's pairs, if its HLC was then ahead by more than that rule's
// epsilon.
//
// # Late frames
//
// A machine that woke with stale clocks sends a frame that looks late, just as a slow trip does. Its bounds
// hold either way, but may hide skew. So its events wait until a reply that left after them has been timed by
// the process's clock. A freeze makes that reply seem early.
//
// Each batch of the Go SDK says when its newest reply came. If that agrees with the frame's bounds, it is a
// closing measurement for all events that surely came before the reply left. A node sends a reply at every
// flush, a cue, to a connection with over 1% of its frames wider than half of epsilon. The SDK flushes when
// that arrives, so only the last round trip's events wait for the next flush.
//
// A frame that is over epsilon late waits for one that began after its acknowledgement. So does every late
// frame of an HTTP sender, or of an earlier release's SDK. In a backlog that would be the last. So there each
// frame closes the events before the reply that it began with, and a carried measurement as good as before
// the outage needs no other.
//
// The first frame after a freeze has a range as wide as the freeze. The frame that follows its
// acknowledgement shows the new offset, so a frame wider than half of epsilon waits for that one. If the
// clock steps first, the waiting frames count as bad. So they do if the process dies first, and they allow
// for a freeze of over epsilon more than the delay of the frames just before them. A process that closes is
// asked to send a late last frame again. Once eight such answers were as wide, the network counts as slow
// until 512 frames in a row are narrow. Then only a frame that reaches a tenth of epsilon below the last
// narrow range (or else the narrowest), or epsilon above it, waits, and the next one that does not releases
// it. A frame that has waited long is judged all the same, but not yet called clear: see Unsure.
package track
