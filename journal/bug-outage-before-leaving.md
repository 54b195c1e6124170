# An outage that a serving member ruled out was proven once it left

It was found while tracing a [misdated violation](bug-misdated-after-regrouping.md). Two members of a rule with `size: 2` were down while a third served. They came back, and 15 ms later the third left, as in a rolling restart.
The rule published a `proven` outage of the two, dated at that leaving.

When its members change, a search looks back by four epsilons for a witness that may last into the new set. It then proved only that the intervals overlapped each other, and not that they outlasted the member that left.

Such a witness is now `possible` if one of its intervals has closed by the time of the change. `TestAnOutageThatEndedBeforeTheServingMemberLeftIsNotProven` shows it. It is still reported, since skew may hide a true outage there.
