# Fixed: a pair's late stretch counted only for the length of `for`

A tester found it, and 29ccf4dc has it too. A sealed member resent 15 s in which it and its partner had moved between matching states, under `for: 3s`. The report had at most 3 s, and reads of the rest were empty. A gap covered that time in most cases, but not once a pattern had become a list.

**Cause.** A stretch is published as soon as it is long enough, and the next verdict ends it. None follows a late one. A group's late stretch already got an extension when it was over, and a pair's did not.

**Tried and undone.** 902aa404 gave it one too, up to the end of the time that is judged again. The tester's case then had 14.95 s, and another tester found no harm. To hold the verdict back until the stretch ends would have delayed its alert.
But the next stretch can be published before the first has concluded, so the extension went back in time. Followers never get it, but reads by time do, and the oracle's seed 8 of `ends-churn` failed. Only the run with all seeds played that one.

To begin the extension no earlier than the verdict before it passed the oracle, and lost the whole extension on unmeasured clocks.

**Ended** with [the new judge](../decisions/new-judge.md), which has no such stretch. Events from before a seal are refused, the sender is told, and their time stays a `gap` ("An event that can no longer be judged, such as one from before a seal, ... may be refused instead").
See `TestTheShardSealsASilentProcessAndRefusesEventsFromItsGap`.
