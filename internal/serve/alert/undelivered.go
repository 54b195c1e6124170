package alert

import "encoding/json"

// HasReceivers reports whether anything is to be delivered.
func (c *Config) HasReceivers() bool { return len(c.Alertmanagers)+len(c.Webhooks) > 0 }

// SavedCursors reads from the replicated store where a new leader would go on for each receiver.
// The verdicts before that are in the saved episodes. A cursor is empty if all are needed.
func (c *Config) SavedCursors(get func(key string) (value []byte, version uint64)) (cursors []string) {
	receivers, _ := c.receivers() // New has checked them.
	for _, r := range receivers {
		var state struct{ Cursor string }
		saved, _ := get(r.key())
		_ = json.Unmarshal(saved, &state) // There is none yet.
		cursors = append(cursors, state.Cursor)
	}
	return cursors
}
