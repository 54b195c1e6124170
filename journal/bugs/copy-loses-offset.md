# A copy that joined within an incarnation took its offset for zero

**Found by** an independent test of the core. In one random run on two shards, true offsets stopped refuting for most processes at once.

A replay of its events showed a relay's copy with an offset of exactly `[0, 0]`. Sound messages contradicted that, and so belied their senders.
The same fault gave false proofs. Six senders reported once that they were 20 ms slow. A rule that was added after their first events had expired gave 15 `proven` violations for states that never coexisted. The second release does the same.

**Cause.** A copy that skips events begins a new run from its home's memo. Every new run cleared the offset, as a new incarnation must. But the memo said that one was in force, so the cleared value counted until the sender gave another.

**Fix.** An offset that is in force is kept. `TestACopyThatJoinsLateKeepsItsOffset` shows it.

A copy that a release began is read as that release read it. Its later memos hold `[0, 0]`, which a sender may also have reported. The sender's next `offset` or restart sets it right.
