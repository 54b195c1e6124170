# A rule that changes its kind can change its shard (open)

An independent test of several shards rewrote rules over two processes from `pairs` to `all` under the same names, and read later verdicts before earlier ones.

A pair belongs to a shard by its processes, and an `all` rule by its name. Readers merge shards in any order, on the ground that only a split moves a predicate.

Within one shard the two kinds are now kept in order. Three ways to do so across shards were worked through, and none was built:

- A reader cannot wait for the old shard as it does after a split. The old version may publish at any later time, so one silent process would hold back a whole shard.
- The new version cannot stay in the old shard without ownership and copying depending on the history of the rules. Under a pattern no one shard will do, since any two members may be left.
- Refusing such a change would also refuse the many in which no set of processes is common to both versions.

No verdict is lost or wrong. `TestVerdictsStayInOrderWhenARuleChangesItsKindAndItsShard` shows it, as an expected failure.

A later look found two more ways, and built neither:

- An `all` rule over exactly two names could belong to their pair's shard. That leaves patterns as they are, and moves the stored rules of that shape to another shard at the upgrade, with no way to hand their state over.
- Each shard could mark its verdicts at the change, and readers pass the marks together, as after a split. The old version's verdicts after its mark would then need another name, so its last spans would be left out. Time with no verdict is worse than this fault.
