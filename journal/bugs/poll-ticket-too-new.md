# `poll` never proved anything of a frozen or slow member beside a healthy one

A tester froze two members of etcd. The lost quorum was only `possible`, and came after 8 s.

**Cause.** A report is dated at its poll's start, and sent at its end. A clock bound needs an answer from before the event, and the ticket kept only those that the newest events had reached. The healthy member's reports had moved it on, so the others had no upper bound.

| Option | Why not, or why |
|---|---|
| Hold all reports until the slowest poll ends | One frozen member delays all by `--timeout`. |
| A ticket for each member | A request for each member and poll |
| Return an older ticket | It forgets what the newer ones had learnt against the clock. |
| **The sender says how old its later events may be** (chosen) | The ticket keeps two more answers for those. Older nodes ignore the number. |

`TestFrozenMembersBesideAHealthyOneAreProvenDown` shows it. The older tests stopped all members together, or killed them, which takes no time.

**Cost.** Such a sender's ticket is up to twice as long.

The same tester saw such a count over a pattern come 10.2 s after its states were saved. That fits 5 s for unknown members and 5 s for a proof that could not come, but was not traced. With this fix, six runs took 4.9 to 7.5 s.
