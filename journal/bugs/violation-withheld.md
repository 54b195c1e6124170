# A saved violation waited for its proof without end

Testers found it at 29ccf4dc, in three forms. Two HTTP senders posted states that overlapped for a second and went quiet: no verdict.
Two polled members hung: no verdict for 127 s. After an outage of 25 s, a pair's verdicts stayed 25 s late on idle nodes.

A match whose interval is still open may yet be proven by its next event, so the judge waited for that, with no limit.
Usually it is one heartbeat. It is much longer where the start's date is vague: a sender that may be slow by as much as it is late,
a bound that is only carried, or a frame made in an outage, whose bound reaches up to its arrival. Treating every sender under an hour late as live made it worse.

A match now has one deadline, 5 s after the events that show it were saved (`deadlineOf`). The waits for a relay and for growth share it, and it is then `possible`.
The relay's deadline used to start again when the newer interval's next event came, and no longer does.
An open interval that does not reach the other's start is no match, and is still waited for.
No timer is saved: the patrol gives a turn each second to any predicate that may stand at a match, which also frees those in an older checkpoint.

`TestASavedViolationIsReportedInTime` draws pairs, `all` rules, counts and sums, listed or by pattern, with or without `for`. Its senders are plain, late, measured or carried,
post every 0.1 to 20 s, and may go quiet. A violation must come within 9 s of log time. It also found [three more waits that added up](waits-add-up.md).

**Cost.** A proof that needs events over 5 s later is lost, and the violation stays `possible`. After an outage, a pair with an open interval still waits those 5 s.

**A wrong guess.** Senders that report offsets of 20 s either way looked like another case. They are in a skew window, and rightly get no violation.
