package shard

import "github.com/skewmon/skewmon/internal/judge/detect"

// Judge lets a test stand in for another release's. The zero value is this build's.
type Judge struct {
	Version int
	// Core has package core judge, in place of package detect.
	Core bool
	// Rests, if set, picks entries after which no predicate runs. That changes the verdicts' order and text.
	Rests func(index uint64) bool
	// NextFormat has it write checkpoints that this release cannot read. It reads both kinds.
	NextFormat bool
}

// NextJudge stands in for the next release's.
var NextJudge = Judge{Version: CoreJudge.Version + 1, Core: true, Rests: func(index uint64) bool { return index%7 != 0 }, NextFormat: true}

// CoreJudge is package core's. It takes over from package detect's, and from the fifth release's: see inherit.go.
var CoreJudge = Judge{Version: detect.Version + 1, Core: true}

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
