# A backlog's relay doubts outgrew the ceiling

It was suspected from reading, after [violations were made to fold](paused-sender-fills-all-disks.md) near the disk's limit, and then shown on a shard's machine. 1 MiB of events passed a ceiling of 8 MiB, since each of 1,200 doubts cited a state of 15 KB.

**Cause.** A pair that a relay leaves in doubt cites its states as a violation does, but only violations fold.

**Fix.** Where a shortage would fold a violation, such a doubt cites nothing. It still has its time and its relay, and is still judged when the relay arrives. `TestTheRelayDoubtsOfABacklogStayUnderTheCeiling` shows it.

To fold them was rejected. A fold stands for violations, and the doubts of one may wait for different relays.

**Cost.** Near the limit, those verdicts have no `intervals`. Each still takes as much room as a span.
