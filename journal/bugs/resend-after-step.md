# An identical resend was refused after its clock was set back

An independent test of the clients resent expired events from a clock that had been an hour fast. They were later than the oldest kept event, and so were taken for another run's.

A track now keeps the latest time from which its clock went back, and refuses only what is later than that too.
It costs one number for each process. Comparing only the first event was tried, and let another run's later events be acknowledged.

That test of times is gone: every such resend [now gets 410](expired-resend-unread.md). The number still serves copies after a restore.
