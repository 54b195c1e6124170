# Time was clear while two live senders held one name

The documents admitted it, and an independent test of clocks showed it: a plain sender that had lost its name was noticed only at its second refused request, and two
that shared an incarnation never were.

One refused request is now enough, if it has an event of the last 30 s from after the other holder began. The holder is dated by its arrival, not by its clock. A dead
process's last request has no such event, unless its clock was over 0.1 s ahead and the request came late, and nor has an old file that is sent again. The same test
serves for `conflict`, which covers a shared incarnation. `TestOneRefusedEventOfThePresentShowsASecondHolder` shows it.

A new incarnation's verdicts also wait for one and a half of the older one's usual pauses, up to 4 s, and the first doubt lasts twice the time since the takeover, up to 8 s.
So nothing is clear beside a sender that posts at least every 3 s. `TestATakeoverWaitsForAnOlderHolderThatPostsRarely` shows it. A restart of such a sender is judged that much later.

What is left is a sender that posts more rarely, or pauses for much longer than it lately has, or has posted only once. It cannot be told from one that has crashed, and to wait for it would delay the verdicts
after every restart by the longest pause that any sender might make. `TestNothingIsClearBeforeAnOlderHolderIsHeardAgain` shows it.
