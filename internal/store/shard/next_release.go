package shard

// Judge lets a test stand in for another release's. The zero value is this build's.
type Judge struct {
	Version int
	// Rests, if set, picks entries after which no predicate runs. That changes the verdicts' order.
	Rests func(index uint64) bool
	// NextFormat has it write checkpoints that this release cannot read. It reads both kinds.
	NextFormat bool
}

// NextJudge stands in for the next release's.
var NextJudge = Judge{Version: CoreJudge.Version + 1, Rests: func(index uint64) bool { return index%7 != 0 }, NextFormat: true}

// CoreJudge is this release's. A shard's log says which version is in charge, and passes to a later one by a handover,
// which needs no copy of the earlier judge. See succession.go, and inherit.go for the fifth release's.
//
// When you change the judge, once in a release:
//
//   - Raise Version if any log could give other verdicts, another order of them, or another checkpoint. If in doubt, raise it.
//   - Go on reading the checkpoints, entries, memos and saved verdicts of every release since the fifth. See serial.Seventh.
//   - Go on saving every frame that those saved. A new reason to refuse one must yield to a rehearsal, or the handover stops.
//   - Keep what names a verdict: its rule, its processes in their order, and the event that opens each interval that it cites.
//     The fence goes by those.
//   - If an entry, a copy between shards or the rules take a form that the last release cannot read, follow transport.Version.
var CoreJudge = Judge{Version: 8}

func (j Judge) rests(index uint64) bool { return j.Rests != nil && j.Rests(index) }

// stored returns a checkpoint's state in the judge's format.
func (j Judge) stored(state []byte) []byte {
	if !j.NextFormat {
		return state
	}
	return inverted(state, stateVersion+1)
}

// loaded undoes stored.
func (j Judge) loaded(state []byte) []byte {
	if !j.NextFormat || len(state) == 0 || state[0] != stateVersion+1 {
		return state
	}
	return inverted(state, stateVersion)
}

// inverted leaves no byte of a state as it was, so that no reader gets by with the wrong format.
func inverted(state []byte, version byte) []byte {
	out := make([]byte, len(state))
	for i, b := range state {
		out[i] = ^b
	}
	out[0] = version
	return out
}
