# A rule that changes its kind can change its shard (open across a split)

An independent test of several shards rewrote rules over two processes from `pairs` to `all` under the same names, and read later verdicts before earlier ones.

A pair belongs to a shard by its processes, and an `all` rule by its name. Readers merge shards in any order, on the ground that only a split moves a predicate.

Within one shard the two kinds are kept in order. Across shards the change is now refused, with the advice to rename the rule, where some two processes could have verdicts from both versions and their shards differ.
That is never so on one shard, or for an `all` rule that lists three names. Every kept version counts, so dropping the name first is no way round. It costs those users a new name.
`TestARuleMayChangeItsKindOnlyIfItsVerdictsStayInOrder` and `TestANameThatWasDroppedCannotReturnInAnotherShard` show it.

The ways to allow the change were worse:

- A reader cannot wait for the old shard as it does after a split. The old version may publish at any later time, so one silent process would hold back a whole shard.
- The new version cannot stay in the old shard without ownership and copying depending on the history of the rules. Under a pattern no one shard will do, since any two members may be left.
- Each shard could mark its verdicts at the change, and readers pass the marks together. The old version's last spans would then be left out, and time with no verdict is worse than this fault.

What remains is a split that parts the two versions after the change was taken, while the earlier still has time to judge. To hold the split back would let one silent process stop a cluster's growth.
No verdict is lost or wrong. `TestVerdictsStayInOrderWhenAShardSplitsDuringAChangeOfKind` shows it, as an expected failure.
