# A follower lost a shard's older verdicts when another followed from `now`

An independent test of the clients found it. A shard's nodes were restarted while `watch` and `watch --after now` began on one node. The plain one missed 18 of 48 violations, with no error. No release had this.

**Cause.** Followers with one filter and cursor share a feed. A follower from `now` stands at the start of a shard that is away, and is moved on once that answers. The other had joined it, and was moved too.

**Fix.** A feed is shared only once its cursor tells all that it will give. That also keeps a reader with a cursor from joining one that may skip what has expired.

`TestAFollowerFromTheStartIsNotMovedOnWithOneFromNow` shows it.

**Cost.** Followers that begin while a shard is away share no work until it is back.
