# Expired events were answered as nothing

A tester found it, at 29ccf4dc. Three jobs ran one after another under a `pairs` rule, so they had no verdict. Once their names were forgotten, a read of their time gave no events and no `expired` note.

**Cause.** A shard took the time of its expired verdicts for the time in which it might have forgotten a process.

**Fix.** It now also keeps the span of the forgotten processes' lives. `TestTheTimeOfAForgottenProcessIsExpiredThoughItHadNoVerdict` shows it.

**Cost.** It is one span for the shard, so the time between two such lives gets the note too. It stops at the cluster's time of the forgetting, or one fast clock would mark the present as expired. What an earlier release forgot is not in it.

The tombstones were the first idea. They have only the end of each life, so all time before the cluster began would have counted as expired.

**A name that returns.** Another tester found that once a forgotten process began again, its first run was `absent`, with no note and no 410. A read by name trusted the new history, in which nothing had expired.
It now asks the name's tombstone too. The same test shows it. `processes` still counts only the expired events since the return.
