# A shard that was down called a contested time clear

An independent test of several shards found it. Two live processes held one name while another shard's nodes were down. The home gave `gap`, and the
other shard later gave `clear` for the same time.

A contest was told to each shard as it happened, and not kept. Each process now remembers its last 16 contested times, and joins older ones. They
travel with its history, in the entry that has the frames. `TestACopyOfAContestedTimeIsNotClear` shows it.

If one backlog spans several contests, the time between them is a `gap` too. Violations in it are reported as usual.
