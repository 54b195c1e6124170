# A retirement within epsilon lost a violation

An independent test of the judge and a check of clients' records found that a member's last interval was not matched with one that opened within epsilon, if the member was retired at once.

Its pairs ended at its last event plus its silence so far, which may be less than epsilon.

Each pair now goes on until nothing that opens can overlap that interval, by its own rule's epsilon. The time that it leaves for a late return reaches as far. `TestARetiredMembersLastIntervalMatchesOneThatOpensWithinEpsilon` shows it.

The closing gap now lasts at least four epsilons while the partner runs. If both are given up on it does not, since that would date verdicts, and so the next change of rules, ahead of their time.
