package shard

import (
	"cmp"
	"fmt"
	"math"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// A machine takes over from the bridge, which is the fifth release, and from none before it. It reads
// the events in older entries, but cannot apply those entries. See package upgrade.

// The bridge's versions of the judge, of an entry and of a checkpoint's state.
const (
	BridgeJudge   = 5
	bridgeEntries = 5
	bridgeState   = 9
)

func tooOld(format string, args ...any) error {
	return fmt.Errorf("%w: %s", replica.ErrTooOld, fmt.Sprintf(format, args...))
}

// NeedsBridge reports whether only the bridge can go on from what a replica has stored.
func NeedsBridge(s replica.Stored) bool {
	// The bridge cannot follow such a log. Whoever wrote its end has a checkpoint to lend.
	if lastJudge(s.Log, math.MaxUint64) > BridgeJudge {
		return false
	}
	if state := s.Checkpoint.State; len(state) > 0 && state[0] != bridgeState {
		return state[0] < bridgeState
	}
	// The bridge also saves its own format before the fourth release's first tick, and at its splits.
	return predatesBridge(judgeAt(s.Log, s.Checkpoint.Index))
}

// PrefersBridge reports whether the bridge's judge has done something since the checkpoint that no other is sure to do alike:
// dated a change of rules, or found a verdict of which the log has only a checksum. It saves a checkpoint straight after either.
func PrefersBridge(s replica.Stored) bool {
	if lastJudge(s.Log, math.MaxUint64) != BridgeJudge {
		return false
	}
	var d entry.Decoder
	for data := range replica.ProposalsAfter(s.Log, s.Checkpoint.Index) {
		if d.Open(data) != nil {
			continue
		}
		for item := d.Next(); item != nil; item = d.Next() {
			rules, changes := item.(*entry.Rules)
			batch, saves := item.(*entry.Verdicts)
			if changes && rules.Version > 1 || saves && stretchOf(batch).Summed() {
				return true
			}
		}
	}
	return false
}

// judgeAt returns the one that is in charge after an entry, or 0 if the log does not say.
func judgeAt(log *wal.Log, index uint64) int {
	before := lastJudge(log, index)
	for data := range replica.ProposalsAfter(log, index) {
		if handover, is := entry.Peek(data).(*entry.Handover); is {
			// Each heir proposes one, so it may repeat the one before.
			return cmp.Or(before, handover.Judge-1)
		}
		if judge := judgeIn(data); judge != 0 {
			return judge
		}
	}
	return before
}

// Replayable is a replica.Config's.
func Replayable(log *wal.Log) bool { return !predatesBridge(judgeAt(log, 0)) }

// Untraced reports whether a log ends with an entry of a release that kept no replica.Lineage, or has
// only ticks since. Whether a peer's history includes its events may then be impossible to tell.
func Untraced(log *wal.Log) bool {
	// An idle log has millions of ticks, which need not be read if it begins after those releases.
	for first := range replica.ProposalsAfter(log, 0) {
		if first[0] >= firstTracedFormat {
			return false
		}
		break
	}
	for data := range replica.ProposalsBackFrom(log, math.MaxUint64) {
		if worth := Appraise(data); worth != replica.Housekeeping {
			return worth == replica.OldData
		}
	}
	return false
}

func predatesBridge(judge int) bool { return judge != 0 && judge < BridgeJudge }

// lastJudge returns the newest that the entries up to an index name, or 0.
func lastJudge(log *wal.Log, index uint64) int {
	for data := range replica.ProposalsBackFrom(log, index) {
		if judge := judgeIn(data); judge != 0 {
			return judge
		}
	}
	return 0
}

// judgeIn returns the judge that an entry names, or 0. Entries of
// other formats than the bridge's stand for the judge before or after its own.
func judgeIn(data []byte) int {
	if data[0] != bridgeEntries {
		return BridgeJudge + cmp.Compare(data[0], bridgeEntries)
	}
	switch item := entry.Peek(data).(type) {
	case *entry.Admitted:
		return item.Judge
	case *entry.Handover:
		return item.Judge
	}
	return 0
}
