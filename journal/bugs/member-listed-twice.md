# A member that restarted within one tick counted twice

An independent test of members that restart got a false `proven` for `web-1, web-2, web-1` under `size: 3`.

A stint ends 1 ns after its last event, and the next may begin at that event's time. The search seated both.

A stint that begins before the last has ended now prolongs its seat. Starting it 1 ns later instead would have left the new incarnation's first moment unjudged. `TestAMemberThatRestartsWithinOneTickCountsOnce` shows it. A stint that began on a clock that had leapt ahead could still come to overlap the last, so seats are also kept apart at each change of members.

Random stories then found two more faults of such a search. It looked past a listed member's end and across a change of members, and came back with the wrong ones, which gave a false `clear`. It now stops before the change, so a near miss beyond it waits for that member's return or seal. It also kept time after its rule had ended for late members, who were then judged by the old rule.
