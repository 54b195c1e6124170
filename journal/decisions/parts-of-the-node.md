# Taking parts out of the node

**Problem.** `cluster/node` was one package of 11,000 lines, and any of its files could reach all of `Node` and `held`. A review asked for parts that own
their state, none holding a `*Node`, and named `members`, `rulechange`, `query`, `disk` and `backup`.

**Rule.** Pure moves only. No call's name changed, nor any field that gob or JSON carries, so older nodes still talk to these. No test's assertion changed.

| Step | New package, under `cluster/node` | Lines left | Methods of `Node` | Of `held` |
|---|---|---|---|---|
| The last release (bc6d8532) | | 10,494 | 232 | 164 |
| Before 88e92a53 | | 11,243 | 256 | 166 |
| 88e92a53 | `keyring`, `volume`, `spare`, `backup.Loans` | 10,831 | 253 | 166 |
| Other work since | | 11,087 | 256 | 167 |
| Cursors, subscriptions, pages, searches | `reading` | 9,988 | 252 | 160 |
| Questions about the past | `lookback` | 9,367 | 239 | 147 |
| Replicas that share a volume | `tenancy` | 9,222 | 239 | 147 |
| The roster's files, and `trust-disk`'s order | more of `volume` | 9,119 | 239 | 147 |

Lines are those of the one folder, without tests. `Node` also gets nine methods by embedding `lookback.History`, which the table leaves out.

**What it cost.** The last four steps add about 470 lines in all: interfaces, their adapters (`readers.go`, `past.go`) and imports. A subscriber's `Read` now
reaches the view through an interface, once for each shard and not for each verdict. That was not timed.

**Choices.**

- The calls stay declared in the node, and the parts get functions that make them. To move `shardCall` itself would have given every part the peers, the links and the view.
- `pageQuery` and `pastQuery` remain as types of the node, over the parts' structs, since routing asks them whether they suit a tie.
- `tenancy` is not in `quota`, which is arithmetic and knows no roster.
- Only two tests could move. The others drive whole nodes, or the node's own digests, so `reading` and `lookback` are tested from `cluster/node`.

**What did not come out.** `Node` is still over 200 methods, so the review's aim is not met.

| Part | Why |
|---|---|
| `members`, with `apart*`, `repart`, `rollcall*`, `split`, `birth` | They change the view under `arranging`, through `learn`. The interface would be most of the node. The view needs an owner first, which is a redesign and no move. |
| `rulechange` | It too ends in `learn`, and commits through `held`. |
| The rest of `disk` and `backup` | What is left is loops that ask peers, and routes. |
| Saving, routing, lag, leadership | They were being changed for speed at the time. |
