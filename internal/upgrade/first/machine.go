// Package first is the shard's state machine as the first release ran it, frozen.
//
// After a crash, the verdicts since a replica's last checkpoint exist only as log entries,
// and subscribers hold cursors into them. Only the judge that first gave them can give
// them again. So this machine applies the entries of version 2, and then hands its
// checkpoint to the present one. See docs/upgrading.md.
//
// Nothing here may change a verdict or its order, not even to mend a fault. All that could
// not was cut: readers, reports, parallel work and caching. The package can be deleted once
// upgrades from the first release need no longer work.
package first

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/upgrade/first/detect"
	"github.com/skewmon/skewmon/internal/upgrade/first/history"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/format/verdictlog"
)

// The first bytes of the release's log entries and checkpoints.
const (
	EntryVersion = 2
	StateVersion = 5
)

const (
	historySpool = iota
	verdictSpool
	predicateSpool
	rulesSpool
)

var spoolNames = [...]string{"history", "verdicts", "predicates", "rules"}

// Rules is a version of the rules, and the shard's share of it.
type Rules struct {
	Set *rules.Set
	// Owns selects the shard's predicates, and Copied the processes whose home is
	// another shard. Either may be nil.
	Owns   func(rule string, processes []string) bool
	Copied func(process string) bool
}

// Machine replays a log. It is not safe for concurrent use.
type Machine struct {
	load     func(entry.Rules) (Rules, error)
	spools   [len(spoolNames)]*spool.Spool
	streams  entry.Streams
	history  *history.Index
	verdicts verdictlog.Log
	// detector is nil until there are rules.
	detector     *detect.Detector
	rules        Rules
	rulesVersion uint64
	storedRules  *spool.Blob
	values       map[string]versioned
	retention    retention
	index        uint64
	events       uint64
}

type versioned struct {
	value   []byte
	version uint64
}

// Open starts from a checkpoint of the release, or from none. load reads stored rules.
func Open(store replica.Store, from replica.Checkpoint, load func(entry.Rules) (Rules, error)) (_ *Machine, err error) {
	m := &Machine{load: load, values: map[string]versioned{}}
	for i := 0; i < len(spoolNames) && err == nil; i++ {
		m.spools[i], err = spool.Open(store, spoolNames[i], from.Files)
	}
	if err == nil {
		err = m.restore(store, from.State)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Machine) restore(store replica.Store, state []byte) (err error) {
	r := varint.NewReader(state)
	_, m.events = r.Byte(), r.Uint()
	for range r.Count() {
		key := r.Text()
		m.values[key] = versioned{r.Bytes(), r.Uint()}
	}
	m.streams.Load(&r)
	m.retention.read(&r)
	m.history = history.Open(history.Source{Log: store.Log, Spool: m.spools[historySpool], Streams: &m.streams}, &r)
	if err := m.verdicts.Open(m.spools[verdictSpool], m.spools[predicateSpool], &r); err != nil {
		return err
	}
	var stored []byte
	if m.storedRules, stored, err = spool.OpenBlob(m.spools[rulesSpool], &r); err != nil {
		return err
	}
	judged := r.Take(uint64(r.Len()))
	if len(state) > 0 && r.Err() != nil {
		return vfs.ErrDamaged
	}
	if len(stored) == 0 {
		return nil
	}
	inForce := entry.ReadRules(new(varint.NewReader(stored)))
	if m.rules, err = m.load(inForce); err != nil {
		return err
	}
	m.rulesVersion = inForce.Version
	m.detector, err = detect.Restore(m.detectorConfig(), judged)
	return err
}

// Checkpoint returns the state, in the release's format.
func (m *Machine) Checkpoint() (c replica.Checkpoint, err error) {
	b := varint.AppendUints([]byte{StateVersion}, m.events, uint64(len(m.values)))
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		b = varint.AppendUints(varint.AppendBytes(varint.AppendBytes(b, key), m.values[key].value), m.values[key].version)
	}
	b = m.verdicts.Checkpoint(m.history.Checkpoint(m.retention.append(m.streams.Append(b))))
	if c.State = m.storedRules.Checkpoint(b); m.detector != nil {
		c.State, err = m.detector.Checkpoint(c.State), m.detector.Err()
	}
	for _, s := range m.spools {
		files, failure := s.Files()
		c.Files, err = append(c.Files, files...), cmp.Or(err, failure)
	}
	c.Index, c.Oldest = m.index, m.retention.expired.nextEntry
	return c, err
}

// Close releases the files.
func (m *Machine) Close() {
	for _, s := range m.spools {
		if s != nil {
			s.Close()
		}
	}
}

// Apply takes the next entry, which must be of the release's version.
func (m *Machine) Apply(index uint64, data []byte) (err error) {
	var decoder entry.Decoder
	_ = decoder.Open(data) // A malformed entry has no items, and still counts.
	m.index, m.retention.logged = index, m.retention.logged+uint64(len(data))+entryOverhead
	var frames []entry.Frame
	var steps entry.Steps
	for item := decoder.Next(); item != nil && err == nil; item = decoder.Next() {
		switch item := item.(type) {
		case *entry.Frame:
			frames = append(frames, *item)
		case entry.Steps:
			steps, frames, err = item, nil, m.addFrames(frames)
		default:
			if frames, err = nil, m.addFrames(frames); err == nil {
				err = m.take(item)
			}
		}
	}
	if err == nil {
		err = m.addFrames(frames)
	}
	if err == nil && m.detector != nil {
		_, err = m.detector.StepOn(int(steps))
	}
	m.verdicts.Publish()
	for _, s := range m.spools {
		err = cmp.Or(err, s.Err())
	}
	return err
}

func (m *Machine) take(item any) error {
	switch item := item.(type) {
	case *entry.Rules:
		return m.setRules(item)
	case *entry.Put:
		if m.values[item.Key].version == item.IfVersion {
			m.values[item.Key] = versioned{slices.Clone(item.Value), item.IfVersion + 1}
		}
	}
	if m.detector == nil {
		return nil
	}
	switch item := item.(type) {
	case *entry.Tick:
		m.detector.Tick(item.Elapsed)
		return m.retain(item)
	case entry.Stall:
		m.detector.Stall(time.Duration(item))
	case *entry.Silence:
		m.detector.Seal(detect.Silence{Process: item.Process, Incarnation: item.Incarnation, NextSeq: item.NextSeq, For: item.For})
	}
	return nil
}

func (m *Machine) addFrames(frames []entry.Frame) error {
	if m.detector == nil {
		return nil
	}
	offers := make([]track.Offer, len(frames))
	for i := range frames {
		known := m.streams.Resolve(&frames[i])
		offers[i] = track.Offer{Frame: &frames[i].Frame, Foreign: frames[i].Memo, Done: !known}
	}
	m.detector.AddAll(offers, func(i int) {
		f, r := &frames[i], &offers[i].Result
		if f.Handle == 0 {
			m.streams.Add(f.Stream)
		}
		m.history.Record(r.Process, r.Pos, r.Memo, m.index, f)
		m.events += uint64(f.Count)
	})
	return m.detector.Err()
}

func (m *Machine) setRules(item *entry.Rules) error {
	if item.Version <= m.rulesVersion {
		return nil
	}
	next, err := m.load(*item)
	if err != nil || tooLarge(next.Set, m.streams.Processes()) {
		return err
	}
	if m.rules, m.rulesVersion = next, item.Version; m.detector == nil {
		m.detector = detect.New(m.detectorConfig())
	} else {
		item.From = m.detector.SetRules(next.Set, item.From)
	}
	m.storedRules.Reset()
	m.storedRules.Add(item.Append(nil))
	return nil
}

// tooLarge reports whether the release passed over the rules, for making too many predicates.
func tooLarge(set *rules.Set, processes []string) bool {
	const maxPredicates = 8_000_000
	total := 0
	for _, r := range set.Rules {
		switch n := len(r.Processes); r.Over {
		case rules.Neighbours:
			total += len(set.Edges)
		case rules.All:
			total++
		case rules.Pairs:
			for _, name := range processes {
				if r.Includes(name) && !slices.Contains(r.Processes, name) {
					n++
				}
			}
			if total += n * (n - 1) / 2; n > detect.MaxPairGroup {
				return true
			}
		}
	}
	return total > maxPredicates
}

func (m *Machine) detectorConfig() detect.Config {
	return detect.Config{
		Rules: m.rules.Set, History: detectorHistory{m.history}, Emit: m.verdicts.Append,
		Owns: func(rule string, processes []string) bool {
			return m.rules.Owns == nil || m.rules.Owns(rule, processes)
		},
		Copied: func(process string) bool { return m.rules.Copied != nil && m.rules.Copied(process) },
	}
}

type detectorHistory struct{ *history.Index }

func (h detectorHistory) Chunk(process uint32, pos uint64) ([]byte, []event.Frame, error) {
	c, err := h.Locate(process, pos).Read()
	return c.Memo, c.Frames, err
}
