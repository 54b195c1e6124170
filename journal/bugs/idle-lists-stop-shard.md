# Idle processes with long lists stopped their shard

**Found by** an independent test of the system's limits. The fifth release held this load.

**How it showed.** 600 processes each reported 5,000 keys once, under `sets.intersects`, and then only sent heartbeats. On nodes of one core, nothing more was saved for as long as that lasted, and the nodes passed 2.3 GB.

**Causes.**

- Each heartbeat sought and inserted all the keys of the unchanged state again, and evaluated the condition on it to look for errors.
- Those keys counted towards the index's generation, which was smaller than the live keys. So the horizon kept passing members, and for each of those debts everyone's keys were read again.
- Over neighbours, each window joined the two unchanged lists.

**Fix.** `pairs/unchanged.go`. A spell of 32 keys or more that outlasts a window is indexed once, under a record of its time. The record lists the keys that any other member has, and later windows seek only those.
It is a cache, and the same pairs meet without it. A long spell's keys count towards the generation only when it ends. A member remembers that its spell does not fail, and a window in which no list begins has no join.

**What failed.**

| Design | Outcome |
|---|---|
| Skip a member that matches nobody | Not built. Keys are 29-bit hashes, so among 3M each member has about 28 false partners. |
| List each member's partners, and skip it while they all rest | It passed its test, and the real load was unchanged. An overloaded node gives wide bounds, which are troubles, so nobody rests. |
| List the shared keys, for a window with one spell in its reach | It recovered after 22 to 28 s. Wide bounds keep the spell before within reach. |
| The same for a window's last spell | It recovered after about 20 s, at 1.1 GB. |

Those are single runs on a busy machine. What is left is the first reading of 3M keys, and a quarter of that is evaluating the false partners. A restart pays it again.

**Tests.** `TestAHeartbeatCostsNothingForEachKeyOfAnUnchangedList` allocated 728 kB for each heartbeat before. The properties of groups now also run with every spell kept in this way, beside a judge that is restored and so forgets them. They fail if shared keys are not noted.
