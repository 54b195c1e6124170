# A crash loop in a large group raised no alert

Found by a tester of the fixes. One of 300 members died every 2 s. Its pairs were `gap` for 25 s, with `--alert-uncertain 5s`, and nothing alerted.

**Cause.** A large group's gap is [stored once for the member](crashes-in-a-group.md), and alerts timed each such span alone.

**Fix.** A member's spans from one shard add up if they touch. `TestAMembersGapsAddUpIfTheyTouch` shows it.

**Cost.** The sums start again after a failover, or once 65,536 are kept. The alert may be dated up to one span late.
