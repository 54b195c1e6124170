package third

import (
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// Hearsay returns what to tell and ask other shards about reported offsets.
func (m *Machine) Hearsay() (h track.Hearsay) {
	m.inspect(func(d *detect.Detector) { h = d.Hearsay() })
	return h
}

// Check sorts the messages that were sent by processes saved here. It leaves out those that the offsets allow.
func (m *Machine) Check(messages []track.Message) (contradicting, awaited []track.Message) {
	m.inspect(func(d *detect.Detector) {
		for _, message := range messages {
			if contradicts, awaits := d.Check(message); contradicts {
				contradicting = append(contradicting, message)
			} else if awaits {
				awaited = append(awaited, message)
			}
		}
	})
	return contradicting, awaited
}

func (m *Machine) belie(b *entry.Belie) {
	if m.detector != nil {
		m.detector.Belie(track.EventID(*b))
	}
}

// Bequeath adds to a chunk's memo, which may be nil, the doubt that a copy from its position on must inherit.
func (m *Machine) Bequeath(process string, pos uint64, memo []byte) []byte {
	m.inspect(func(d *detect.Detector) { memo = d.Bequeath(process, pos, memo) })
	return memo
}

// Preceding returns the position of a late event that certainly happened by a time, as verdicts give it,
// or else of the process's oldest.
func (m *Machine) Preceding(process string, time int64) (pos uint64) {
	m.inspect(func(d *detect.Detector) { pos = d.Preceding(process, time) })
	return pos
}

// RelayStart returns where to copy a relay from, for a shard that wants the event at a position, has yet to decide a time, and has the given Lag.
func (m *Machine) RelayStart(process string, wanted uint64, time, lag int64) (pos uint64) {
	m.inspect(func(d *detect.Detector) { pos = d.RelayStart(process, wanted, time, lag) })
	return pos
}

// Lag returns the most that the clocks which are judged here are behind the verdicts' times, from one of those on.
func (m *Machine) Lag(time int64) (lag int64) {
	m.inspect(func(d *detect.Detector) { lag = d.Lag(time) })
	return lag
}
