package shard

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// control holds the rules and the small replicated store. It has its own lock,
// so that reading it never waits for the detector.
type control struct {
	mu     sync.RWMutex
	rules  Rules
	values map[string]versioned

	leastSilence atomic.Int64
	holding      atomic.Uint64
}

type versioned struct {
	value   []byte
	version uint64
	// index is the entry that wrote it, or 0 if an earlier release did.
	index uint64
}

// Rules returns the newest rules. The caller must not change them.
func (m *Machine) Rules() Rules {
	m.control.mu.RLock()
	defer m.control.mu.RUnlock()
	return m.control.rules
}

// Get reads the replicated store. The version counts the successful writes to
// the key. The caller must not change the value.
func (m *Machine) Get(key string) (value []byte, version uint64) {
	value, version, _ = m.Written(key)
	return value, version
}

// Written is Get for the entry that wrote the value too.
func (m *Machine) Written(key string) (value []byte, version, index uint64) {
	m.control.mu.RLock()
	defer m.control.mu.RUnlock()
	v := m.control.values[key]
	return v.value, v.version, v.index
}

func (c *control) setRules(r Rules) {
	r.Source, r.Placement = slices.Clone(r.Source), slices.Clone(r.Placement)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rules = r
}

func (c *control) put(p *entry.Put, index uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.values[p.Key].version != p.IfVersion {
		return false
	}
	c.values[p.Key] = versioned{slices.Clone(p.Value), p.IfVersion + 1, index}
	return true
}

func (c *control) hasPrefix(prefix string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for key := range c.values {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

func (c *control) appendValues(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(c.values)))
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		v := c.values[key]
		b = varint.AppendUints(varint.AppendBytes(varint.AppendBytes(b, key), v.value), v.version, v.index)
	}
	return b
}

func (c *control) readValues(r *varint.Reader) {
	values := map[string]versioned{}
	for range r.Count() {
		key := r.Text()
		values[key] = versioned{value: slices.Clone(r.Bytes()), version: r.Uint(), index: r.Uint()}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values = values
}
