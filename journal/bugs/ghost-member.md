# After a split, closed and forgotten processes stayed members

An independent test of several shards found it. Each half of a split keeps the other's processes, and copies only those that its rules need. One of the
rest closed, and its home forgot it. A later `all` rule then waited for it, and the home had no `last` left to send.

When a shard asks for a process that its home has forgotten, the home now answers with the time at which it left, from its tombstone. If that has gone
too, it gives the time before which all such names left. `TestAProcessThatItsHomeHasForgottenIsNoMember` shows it. The fix has no cost.
