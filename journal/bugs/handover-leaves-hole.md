# A handover could leave time with no verdict

**Found by** `TestUpgradeToAnotherJudgeUnderLoad`, once in about 20 upgrades on an overloaded machine: nothing was said of a pair for 138 µs between two `clear` spans.
It was listed as a hole of under an epsilon. That was too kind. A tester then saw four standing violations of one upgrade cut to nothing, one of them 340 ms long.

**Causes.** Two judges date the same event up to a millisecond apart. The fence had been tested with judges that disagree on what happened, and never with two that only date it differently.
`TestJudgesThatDateViolationsApartLeaveNoHoleAndNoRepeat` has such judges, and both fences of a takeover. The first guess was only the first of these five.

| The saved verdicts end with | The new judge | What the fence did | What it does |
|---|---|---|---|
| A span | Ends the last violation just after it | Said nothing of the rest | Publishes the rest as a `gap` |
| A span | Dates that whole violation after it | Dropped it as a repeat, and its time with it | A `gap`, or the violation again if it lasts over epsilon |
| A violation that stands | Dates it a little later | Let the stub of a span before it through, which ended it, and then dropped the violation | Drops the stub |
| A span, after a violation from before the checkpoint | Ends that later | Had never seen the violation, and said nothing | A `gap` |
| A span | Finds a violation in its last nanosecond | Published it out of order | Gives it the late name |

| Not chosen | Why |
|---|---|
| Begin the next span earlier | It would call time `clear` in which the new judge found a violation. |
| Give the violation again, however short its rest | It would count twice, for some microseconds. |
| A `gap` for every hole | Tried before, and undone: it filled time that quiet pairs' groups had published. The fourth row's is only for a predicate of which the new judge has said nothing yet. |
| Follow each predicate for as long as the fence stands | A change of rules, and the fence's own end, go by how far its posts reach. |

**How common it was.** The takeover stories, which run the real fifth release, had exact clocks. With bounds of up to 40 µs each way, 13 of 112 left a hole under the old fence, of up to 11 s. So most busy upgrades had one.
`TestATakeoverJoinsTheVerdictsOfJudgesThatDateEventsApart` plays those stories. None of 1,250 now has a hole. One counts a late extension as a repeat, which it is not.

They also showed that the old judge often stops exactly at its own date of a violation that it is about to report. In 3 of 96 stories with `for`, the new judge's date was earlier, so that came under a late name and again under its own.
One that begins under an epsilon before the saved verdicts end, and goes on, is now published once, dated at that end.
A group that ends a few microseconds later for the new judge can still get a second, tiny `ended` span, in about 1 story of 100. That says nothing false.

**The price.** `verify` takes a `gap` with the fence's message for explained, if it lasts no more than epsilon. A longer one still breaks P3.

**A fold that an upgrade cuts** can still end in a `gap` of at most 100 ms, by reading: if its last violation waits for a relay, the fold has none from after the cut to cite.
That time is `uncertain` and not `clear`, the relay's violation gets its own late verdict, and the upgrade guide names the gap. It was left so.
