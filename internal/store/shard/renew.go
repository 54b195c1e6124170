package shard

import "github.com/skewmon/skewmon/internal/model/admission"

// renew goes before the record of a saved frame. A sender that was cut off has heard of no mark, so its backlog joins the
// chunk from before its pause. If room runs out, that could be gone at once, before another shard has copied it.
func (m *Machine) renew(process string, r *admission.Result) error {
	marks := m.retention.marks
	if r.Memo != nil || m.share.Copied == nil || len(marks) < steps/2 {
		return nil
	}
	if k := &marks[len(marks)-steps/2]; !m.history.Idle(r.Process, k.epoch, k.nextEntry) {
		return nil
	}
	if m.share.Copied(process) || !m.filled(steps/2) || m.overflows(m.retention.limit) {
		return nil
	}
	return m.history.Renew(r.Process)
}
