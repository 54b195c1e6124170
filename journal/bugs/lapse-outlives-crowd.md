# An outage was clear after a group shrank to 64 and grew again

The independent random test of the judge, run on new seeds after a change to `all` rules, found half a second of violations called `clear` in a group of 66.

A search over more than 64 members notes the times in which a member certainly fails the condition, and skips them unread. It stops noting them while the group is smaller.
A member's lapse that ended in such a time stayed open, and was closed only when the group was a crowd again. All the time between was skipped as clear.

A lapse is now dropped whenever events pass unsifted, and an upgrade empties the notes of searches over patterns. `TestALapseThatEndsWhileTheGroupIsNoCrowdHidesNoOutage` shows it. It costs nothing.
