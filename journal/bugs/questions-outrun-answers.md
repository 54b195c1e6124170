# Open: on several shards, questions can outrun their answers for good

**Found by** `go run ./test/blackbox -seed 7102 -shards 3`, with three nodes and the checker on four cores. Its 10,000 events a second match often, and nearly all carry stamps. bc6d8532 passes it, in 0.45 GB. One shard passes another seed.

**How it shows.** After all nodes are killed for some seconds, they never catch up. All cores are busy, each node takes 1.2 to 2.1 GB, and senders get 429. Sooner or later a restarted node is not ready after 30 s. No wrong answer was seen.
On three cores it recovered at 40% of that rate, in the one undisturbed run.

## Cause

Since shards [ask about relays](../decisions/asking-about-relays.md), a candidate costs up to four questions. Here a shard raises 5,000 to 10,000 a second, and the cores are nearly full before any fault.
An outage's candidates are then found within a second or two, and all are due 5 s later. Those that have no answer by then are published as `uncertain`, and held: 20,000 to 50,000 in a shard.
Each is walked and asked about again, is in every checkpoint, and keeps its version of the rules alive. So a backlog costs more for each candidate than live traffic does, and never shrinks.

The profile is flat. Steps are a third of it, the collector a sixth, and the rest is calls, checkpoints and reads.

## What was tried

Each is one run of that seed, on three or four cores of a busy machine.

| Change | Outcome | Kept |
|---|---|---|
| A change of rules no longer looks at every held candidate in each step | That was 12 to 14% of the profile. No recovery. | Yes |
| One question about [circles](dragged-chain-refutes-nothing.md) serves a pair for 100 ms | Under a drag, 1,300 waiting candidates in a shard became under 100. No recovery. | Yes |
| Answers are kept for 5 s while any held candidate waits for one. It could lose its first before it had its second. | By reading. No clear gain. | Yes |
| Reviews ask for only the oldest 64 held candidates of each relay | No gain | No |
| A candidate whose question has no answer at all does not fall due | 30 times fewer were held, and no recovery. After a change of leader it could also wait behind a silent relay's questions. | No |
| The same for 3 s at a time, while its pair's answers keep coming | It mends the test below. The cluster still held 25,000, and failed as before. | No |
| Refuse senders until the backlog is answered | Not built. Answers need the relays' events, so the refusal must spare those, and here every process is one. | |

**A wrong guess:** that the circles had caused it. They made it worse, but 5205c070, which has none, fails alike.

The likeliest cure is to copy a relay that most of a shard's walks need, as [the earlier design](../../experiments/copying-relays) did for all. Or a pair could stop searching while its questions wait, so that the backlog stays on disk.

**Test.** `TestABacklogOfQuestionsDoubtsNoRelayThatIsWell` shows the first step: 350 of 600 candidates are doubted and tried again, though their relay is well. Only the command above shows the rest.

## For users

Several shards have thousands of candidates a second each, among processes that exchange stamps across shards, and their cores are nearly full. Then the nodes are down for some seconds. The cluster does not catch up while that load lasts. Events get 429, pairs are `uncertain relay`, memory triples, and a restarted node is not ready. The fifth release held that load. Add cores, or use one shard.
