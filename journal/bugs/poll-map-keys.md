# `poll` never reported a list of an object's keys

A tester found it at 29ccf4dc: 12 s of identical answers saved no state. CEL went through a Go map, in another order each time, so no two polls agreed.

Objects now give their keys sorted. Sorting the resulting list instead would have changed lists whose order matters, and missed `join`. It costs a sort for each loop over an object.

`TestValuesThatDifferNeverBecomeEqualAndEqualAnswersAgree` shows it.
