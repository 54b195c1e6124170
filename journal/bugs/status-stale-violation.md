# The status called an old violation current

An independent test of stalls found it. `status` and the page counted a violation as holding now, 22 s after a process had closed or fallen silent, or the rule had been dropped.

The report took a predicate's last decided condition for the present, however long the predicate had been waiting.

A violation is now dropped once one of its processes has ended, or its rule's time is seen to be over. If a process has been silent for 5 s, it is listed apart, with the time at which it was last known.

`TestAViolationIsNotCurrentOnceAProcessIsSilent`, its neighbours, and `TestAViolationWhoseEndIsUnknownSaysWhenItWasLastKnown` show it. Tests that sent a few events and expected "violated now" must now keep their senders alive. So must users: a sender whose heartbeats are over 5 s apart moves between the two lists.
