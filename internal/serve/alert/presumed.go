package alert

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Violations are counted by their verdicts, and the counts are saved with the cursor, so a failover changes none.
// The status is ahead of the verdicts. It adds to a count only for a violation whose verdict is presumed to have
// expired: some were missed, and its own has not come within clusterTimeout.

// sighting is a violation that only the status has shown.
type sighting struct {
	api.PredicateStatus
	at time.Time
}

func violationPrint(key []byte, since int64) uint32 {
	return fingerprint(binary.LittleEndian.AppendUint64(slices.Clip(key), uint64(since)))
}

// presume counts the sightings whose verdicts are overdue.
func (b *book) presume(now time.Time) {
	for _, key := range slices.Sorted(maps.Keys(b.sightings)) {
		p := b.sightings[key]
		if now.Sub(p.at) < clusterTimeout {
			continue
		}
		delete(b.sightings, key)
		m := b.raise([]byte(key), subject{p.Rule, p.Processes}, int64(p.Since), true, now)
		m.polled, b.presumed[violationPrint([]byte(key), int64(p.Since))] = true, m.episode
		m.episode.count(p.Grade() == api.GradeProven, func() string { return m.episode.Cursor })
	}
}

// takePresumed returns the episode that has already counted a violation, if any.
func (b *book) takePresumed(key []byte, since int64) *episode {
	if len(b.presumed) == 0 {
		return nil
	}
	sum := violationPrint(key, since)
	e := b.presumed[sum]
	delete(b.presumed, sum)
	return e
}
