# An outage that a serving member ruled out was proven once it left

It was found while tracing a [misdated violation](misdated-after-regrouping.md), and also by an independent test of the core. Two members of a rule with `size: 2` were down while a third served.
They came back, and 15 ms later the third left, as in a rolling restart. The rule published a `proven` outage of the two, dated at that leaving.

When its members change, a search looks back by four epsilons for a witness that may last into the new set. It then proved only that the intervals overlapped each other, and not that they outlasted the member that left.

A first fix called such a witness `possible`. That still raised a false alarm, and the same test then showed a false proof when the outage outlasted the leaving, or preceded a joining, by less than the clocks' skew.

Now (`boundary.go`) a witness that was surely over before the leaving is dropped. One is proven only if it clears both boundaries by epsilon, or by what the clocks' bounds leave open.
`TestAnOutageIsProvenOnlyIfItOutlastsTheServingMember` and `TestAnOutageIsProvenOnlyIfItBeginsWellBeforeAServingMemberJoins` show it.

A proof just after a leaving waits for the members' events up to an epsilon later. A joining counts only once it is saved, as before: a rule with its full `size` does not wait for one.
