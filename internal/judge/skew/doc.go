// Package skew says where a process's clock stands, and whether two clocks may differ by more than epsilon.
// It holds no events, and knows nothing of messages.
//
// An Estimator follows one process. It takes in the evidence of each frame: measurements, reported steps and offsets,
// and times of arrival. From that it keeps a belief about the clock, through steps, drift, freezes and slews of the
// cluster's time. For each frame, its caller uses it in this order:
//
//  1. BeginFrame. If the frame is Steady, its first event needs no weighing.
//  2. NoteFrameEnd, and in a frame without bounds NoteReach and NextStretch.
//  3. Weigh, for each event that may be evidence.
//  4. MakeClock and MoveAnchor, for the first event and after each change. InDoubt takes the frame's first clock.
//  5. NoteLabelled, once events have their labels and Progress is up to date.
//  6. WeighArrival, at the end of a frame without bounds.
//
// A Clock is what was known over one run of events. Agree judges two against epsilon, and Compare orders their readings.
// Hull, Outline and Envelope sum up many, so that each need not meet each. Shown is skew that a predicate remembers.
// Package track lists what begins and ends a doubt.
//
// # A clock's usual place
//
// Only the processes' clocks need agree, and the cluster's time may be far from them all. So each measured
// clock has a usual place against that time, which begins with its first measurements. It follows the clock
// by at most 100 ppm, which is enough for nodes that drift and too slow for a fault. It also follows a jump
// of the cluster's time. A clock that drifts or freezes, and is then stepped back to that place, is trusted
// at once. A step so large that measurements show it is left to those. A later step is then undone once the
// clock is measured back where the large one put it.
//
// What finer measurements have shown follows the nodes' drift, as far as the coarse ones move with it. It
// also follows a calm coarse range that creeps by over half of epsilon and keeps its width. A path counts as
// slower for good after 64 poor measurements in a row, and a later fault ends once measurements are as they
// were on that path. They do not replace what finer ones have shown of a clock that is far from the cluster's
// time, since either may be the wrong one.
//
// # Arrival times
//
// A frame that arrives before its reading proves that its clock is ahead. A later frame that shows less may
// only be late, so it takes nothing away. Only frames that keep pace do: each quarter second's quickest takes
// as long as the first, to within epsilon, and no longer than the sender's frames used to. If that was never
// seen, they may take a sixteenth of the clock's lead, up to 1 s. A stall or a draining backlog does not keep
// pace.
//
// For a clock that nothing measures, a reading less its time of arrival is the clock's error less the delay.
// Drift moves that gradually. So a move of over epsilon within half a second, which no reported step
// explains, counts as a change of delay, and neither undoes a step nor keeps a good clock in doubt. Steps
// that only bring frames back to where they were are excused, after 1 s if they were forward. A reported step
// forward of up to 1 s that makes frames earlier than that is excused by later arrivals only if an offset
// agrees with them. A greater one, of under an hour, is excused once frames are back where they were.
// A proof by epsilon must hold even if the steps that were excused all stand.
//
// An unreported jump is measured against the frames just before it. So a leap that is undone, or readings
// that are reported late, end after 1 s even if the path had slowed half a second before. Small dips do not
// add up in a backlog of over 1 s, or while a sender's dips keep proving to be late reports.
//
// # Slow clocks
//
// A sender that nothing measures, and whose events have never arrived sooner than L after their time, may be
// slow by L, and status names it. Epsilon proves nothing unless all the predicate's processes are histories.
// A history has no arrivals, or says that it is one and has an L of over 1 s.
//
// # Measurements that are carried back
//
// An event from an outage has no floor, and is dated by a later measurement. Its clock is skewed if that
// measurement or the last one before shows so. The clock may have been slewed meanwhile, so the carried
// measurement proves nothing, and epsilon never shows that a state lasted until such an event. Against a
// clock with no bounds, a state that opens there counts from its arrival.
package skew
