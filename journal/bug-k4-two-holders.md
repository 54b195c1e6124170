# Time was clear while two live senders held one name

The documents admitted it, and an independent test of clocks showed it: a plain sender that had lost its name was noticed only at its second refused request, and two
that shared an incarnation never were.

One refused request is now enough, if it has an event of the last 30 s from after the other holder began. The holder is dated by its arrival, not by its clock. A dead
process's last request has no such event, unless its clock was over 0.5 s ahead and the request was as late, and nor has an old file that is sent again. The same test
serves for `conflict`, which covers a shared incarnation. `TestOneRefusedEventOfThePresentShowsASecondHolder` shows it.

What is left is the time before the older holder's first request, and between that request's 2 s of doubt and its second. A sender that posts rarely cannot be told from
one that has crashed. To wait for it would delay the verdicts after every restart by the longest pause that a sender might make, and a longer first doubt would hide violations
after each sender that stops at its first refusal. `TestNothingIsClearBeforeAnOlderHolderIsHeardAgain` shows it.
