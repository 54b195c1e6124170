package shard

import "github.com/skewmon/skewmon/internal/judge/track"

// renew goes before the record of a saved frame. A chunk expires with its first event, so a backlog that
// joins one from before a long pause could be gone at once, before another shard has copied it, if room runs out.
func (m *Machine) renew(process string, r *track.Result) error {
	if r.Memo != nil || m.share.Copied == nil || !m.history.OpenFor(r.Process, steps/2) {
		return nil
	}
	if m.share.Copied(process) || !m.filled(steps/2) || m.overflows(m.retention.limit) {
		return nil
	}
	return m.history.Renew(r.Process)
}
