package clock

import "github.com/skewmon/skewmon/internal/model/event"

// An early message shows, by its receiver's offset, that the sender was ahead of true time by some lead. The receiver keeps each sender's
// greatest for good, since it may contradict the sender's own offset, and a later message that seems in time may only have been slower.

// noteOwnLead precedes a new offset. Under its own name, a process keeps how far it may have been ahead before, if that is more.
func (f *Follower) noteOwnLead(e *Events) {
	was := int64(event.MaxTime)
	switch {
	case f.Claims:
		was = f.OffsetHi
	case f.High != 0:
		// It has had events with no offset.
	case e.Earlier == nil:
		return
	case e.Earlier.Is(Claims):
		was = e.Earlier.MostAhead()
	}
	if was > e.Note.Offset.Hi {
		f.Leads = f.Leads.With(e.Process, was)
	}
}

// MostAhead is the greatest lead that the process's offsets have ever allowed. A message that shows more has surely contradicted one.
func (c *Clock) MostAhead() int64 { return max(c.Offset.Hi, c.Leads.Of(c.Name)) }

// inheritLeads is for a follower of the sixth release, which named a few early senders and kept no leads. Each may have caused its drag.
func (f *Follower) inheritLeads() {
	for _, early := range f.Early {
		if early.Name != 0 {
			f.Leads = f.Leads.With(early.Name, f.Drag+f.OffsetLo)
		}
	}
	f.Early = [event.MostEarly]event.EarlySender{}
}

// Belies reports whether a message from the other's process may have contradicted the two offsets. The other may also have been set right since.
func (c *Clock) Belies(other *Clock) bool {
	return c.Is(Led) && other.Is(Claims) && c.Name != other.Name && c.Leads.Of(other.Name) > max(other.Offset.Hi, 0)
}

// Unclaimed returns a copy whose offset proves and refutes nothing.
func (c *Clock) Unclaimed() *Clock {
	without := *c
	without.Traits &^= Credible
	return &without
}

// WithoutLeads returns a copy that the sixth release can read, or nil for nil.
func (c *Clock) WithoutLeads() *Clock {
	if c == nil {
		return nil
	}
	without := *c
	without.Traits, without.Leads = c.Traits&^Led, ""
	return &without
}

// Led reports whether any of its clocks may have another's lead.
func (h *Hull) Led() bool { return h.some.Is(led) }
