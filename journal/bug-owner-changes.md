# A rule that changes its kind can change its shard (open)

An independent test of several shards rewrote rules over two processes from `pairs` to `all` under the same names, and read later verdicts before earlier ones.

A pair belongs to a shard by its processes, and an `all` rule by its name. Readers merge shards in any order, on the ground that only a split moves a predicate.

Within one shard the two kinds are kept in order.

**A fix that was undone** refused the change wherever some two processes could have verdicts from both versions in different shards, and advised a new name. That also refused changes which the releases' docs allow and which
give right verdicts in order, such as [a pattern's `pairs` rule becoming `all`](bug-pairs-to-all.md). And it left the fault where a split parts the two versions afterwards.

Three other ways were weighed, and are worse:

- A reader cannot wait for the old shard as it does after a split. The old version may publish at any later time, so one silent process would hold back a whole shard.
- The new version cannot stay in the old shard without ownership and copying depending on the history of the rules. Under a pattern no one shard will do, since any two members may be left.
- Each shard could mark its verdicts at the change, and readers pass the marks together. The old version's last spans would then be left out, and time with no verdict is worse than this fault.

No verdict is lost or wrong. `TestVerdictsStayInOrderWhenARuleChangesItsKindAndItsShard` shows it, as an expected failure.
