# Two members restarted together, and their violation was clear

An independent test of members that restart found that a new leader's overlap with the old one was never reported, if both restarted within epsilon and the earlier return was saved second.

The first return's pair hid that process's earlier incarnation altogether, since an earlier pair had judged it. That pair had never seen the partner's next incarnation.

The new pair now passes over only what was matched: the earlier incarnation against the partner's events that were saved by then. `TestMembersThatRestartTogetherMeetEachOthersLastIntervals` shows it.
