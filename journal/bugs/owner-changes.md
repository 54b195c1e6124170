# A rule that changes its kind could change its shard

An independent test of several shards rewrote rules over two processes from `pairs` to `all` under the same names, and read later verdicts before earlier ones.

A pair belongs to a shard by its processes, and an `all` rule by its name. Readers merge shards in any order, on the ground that only a split moves a predicate.

Within one shard the two kinds are kept in order.

**A fix that was undone** refused the change wherever some two processes could have verdicts from both versions in different shards, and advised a new name. That also refused changes which the releases' docs allow and which
give right verdicts in order, such as [a pattern's `pairs` rule becoming `all`](pairs-to-all.md). And it left the fault where a split parts the two versions afterwards.

Three other ways were weighed, and are worse:

- A reader cannot wait for the old shard as it does after a split. The old version may publish at any later time, so one silent process would hold back a whole shard.
- The new version cannot stay in the old shard without ownership and copying depending on the history of the rules. Under a pattern no one shard will do, since any two members may be left.
- Each shard could mark its verdicts at the change, and readers pass the marks together. The old version's last spans would then be left out, and time with no verdict is worse than this fault.

**No order of reading can fix it.** A cursor holds one place in each shard's log, so a reader can only interleave the logs. On three nodes with two shards, 16 rules over patterns were changed from `all` to `pairs`.
In each of two runs, 12 pairs of rules crossed: one shard had the new verdicts of `x` before the last old ones of `y`, and the other the new of `y` before the old of `x`. Every interleaving puts one of those rules out of order.

**Nor can the new version wait for the old.** Take a pair whose old `all` rule was in a third shard, and two runs in which that shard is then out of everyone's reach. In one it had published a violation that a reader has yet to get.
In the other it had not. The reader and the pair's shard see the same in both, and the pair's next violation is due within 10 s. So in the first run the older one comes after it, or never.
To hold back the pair would hide violations for as long as an unrelated shard is away, which is worse.

No verdict was lost or wrong.

## The fix: a name keeps its kind

Both proofs assume that the change must be accepted. It is now refused, with the advice that the manual already gave: a new name. The first refusal had failed by being clever. It depended on the placement, so a later split defeated it. This one
does not look at shards at all, so rules that a laptop's node accepts are accepted by a large cluster too.

A name's kind is that of the newest kept version that has it. So removing a rule and adding it again as the other kind is refused as well, and a cluster that made such a change under an earlier release can still apply its own rules.
`neighbours` and `pairs` may still be exchanged, since their pairs have the same owners.

To free the name as soon as its verdicts expire was considered. It needs to know that no old predicate still waits for a silent process, and when a large group's quiet spans expire, which the verdict log does not index. A new name costs less.
Only versions are kept, up to 256, so verdicts can outlive them. A name that no kept version has is therefore refused, whatever its kind, while any shard has a verdict of it. That last check does not see quiet spans, which are all `clear`.

`TestANameKeepsItsKind` and `TestANameIsNotReusedWhileItsVerdictsOutliveItsVersions` show it. The detector still orders the two kinds within a shard, since it may be in the middle of such a change at an upgrade.
