# Fixed: a large topology stopped all saving

Found at bc6d8532. A million edges among 250,000 processes that send nothing were applied, while an unrelated pair posted. Nothing was saved for 22 and 26 s, on four and three cores. Among 50,000 processes it was 4.4 s.

**Cause, from stack dumps of two nodes.** `Store.Stall` and `heedDrags` visit every listed process, for each stall entry and each round. So the entries that pile up during the change seem to prolong it.

**Benchmark.** `BenchmarkStallAmongListedProcesses` was a test that compared two timings. It shows that cause, and not the whole stall: a hundred such entries took 38 and 52 ms among 20,000 listed processes, and 0.4 ms among 20.

**On the new judge** members are seated and edges connected in steps, and a stall entry visits nobody. The same million edges, with three nodes on four cores of a busy machine, stopped saving for 4.0 s at the longest, in one run. `rules apply` took 25 s.

**That pause was reading the rules.** A replica parsed them as it applied the entry, and a node did so about four times, for 12 of the 27 s of CPU in one profile.

| Option | Outcome |
|---|---|
| Parse an entry when it is appended | Not built: it is committed a few milliseconds later |
| Apply the entry, and take the rules up once they are parsed | Not built: replicas must agree on when that is, which takes a second entry and a new state to recover |
| **Have every node parse them before they are proposed** | Chosen. `ParseSaved` gives one set to all who hold it, so a node's replicas and its view share that, and its memory. A node that missed the call parses as before. |

With three nodes on three busy cores and one shard, the longest wait for a post fell from 2.9 s to 0.7 s, and `rules apply` took 12 s. Each is one run.

**What is left.** On several shards each replica still works out its share of the edges, in about 0.5 s, and the questions that shards ask each other visit all 250,000 listed processes.
One node with three shards on three cores paused for 0.8 s. Three such nodes on the same three cores paused for 7 and 17 s, and took 37 s to answer.

**A profile then blamed something else.** With three nodes of three shards on four busy cores, 6.6 s of a node's 28 went on inflating the entry of rules. Five readers each did so, in every replica, and one of them held Raft's lock, which caused elections.
Four need only the entry's kind and its decision, and now skim it. One run each:

| | Longest wait for a post | `rules apply` |
|---|---|---|
| Before | 6.6 s, then 3.4 and 2.9 | 39 s |
| Skimming, a `Progress` that looks up no names (2.5 s of CPU to 0.2), and half the lookups for each edge | 3.1 s | 16 s |
| A node lays the edges out once, as it parses them beforehand | 1.0 s | 12 s |
