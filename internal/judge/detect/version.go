package detect

// Version numbers the rules of judging. A shard's log says which version is in charge, and passes to a
// later one by a handover, which needs no copy of the earlier judge. See package shard's succession.go.
//
// When you change the judge, once in a release:
//
//   - Raise Version if any log could give other verdicts, another order of them, or another checkpoint. If in doubt, raise it.
//   - Go on reading the checkpoints, entries, memos and saved verdicts of every release since version 4.
//   - Go on saving every frame that those saved. A new reason to refuse one must yield to Config.Lenient, or the handover stops.
//   - Keep what names a verdict: its rule, its processes in their order, and the event that opens each interval that it cites.
//     The fence goes by those.
//   - If an entry, a copy between shards or the rules take a form that the last release cannot read, follow transport.Version.
const Version = 6
