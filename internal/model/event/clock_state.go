package event

import "slices"

// ClockState is all that the judge remembers of one incarnation's clock. An export by time carries it, so that
// it is judged as the whole stream was. Package clock, under internal/judge/core, keeps it.
type ClockState struct {
	// Place is the clock less the cluster's time by its own record, and Shift what the newest reading was corrected by.
	Place int64 `json:"place,omitempty,string"`
	Shift int64 `json:"shift,omitempty,string"`
	// Placed says that an estimate, a narrow measurement or a step has told where the clock is. Until then both are a guess.
	Placed bool `json:"placed,omitempty"`
	// Supposed says that Place still rests on that guess, since only estimates have told.
	Supposed bool `json:"supposed,omitempty"`
	// High is the greatest reading, moved by the steps since, and HLC the greatest l.
	High int64 `json:"high,omitempty,string"`
	HLC  int64 `json:"hlc,omitempty,string"`
	// Lead is the greatest reading less arrival in the Period of arrivals with that number, and EarlierLead
	// in the one before. With no Period they mean nothing.
	Period      int64 `json:"period,omitempty,string"`
	Lead        int64 `json:"lead,omitempty,string"`
	EarlierLead int64 `json:"earlier_lead,omitempty,string"`
	// Claims says that an offset stands. Base is the point in it by which events are dated.
	Claims   bool  `json:"claims,omitempty"`
	OffsetLo int64 `json:"offset_lo,omitempty,string"`
	OffsetHi int64 `json:"offset_hi,omitempty,string"`
	Base     int64 `json:"base,omitempty,string"`
	// Unexplained sums the steps that the offsets do not account for. BeliedUntil is 0 unless bounds or arrivals have
	// contradicted the offset, and nothing has mended that. Earlier releases believe it again from that arrival on.
	Unexplained int64 `json:"unexplained,omitempty,string"`
	BeliedUntil int64 `json:"belied_until,omitempty,string"`
	// Lapses says that an earlier release began to date the incarnation. Its dates follow that release's rule to the end.
	Lapses bool `json:"lapses,omitempty"`
	// Excused sums the steps that the offset was wide enough for, less what may have drifted, as of the reading ExcusedAt.
	Excused   int64 `json:"excused,omitempty,string"`
	ExcusedAt int64 `json:"excused_at,omitempty,string"`
	// Drag is the most by which a message has been early. That is recent until the label DraggedUntil.
	Drag         int64 `json:"drag,omitempty,string"`
	DraggedUntil int64 `json:"dragged_until,omitempty,string"`
	// Draggers has a bit for the hash of each sender whose newest message was early, if an offset stood then.
	Draggers uint64 `json:"draggers,omitempty,string"`
	// Early has the senders whose own stamps have lately shown them to be over epsilon ahead, the newest first.
	// While an offset stands, Leads takes its place.
	Early [MostEarly]EarlySender `json:"early,omitzero"`
	Leads Leads                  `json:"leads,omitempty"`
}

// MostEarly is how many early senders a clock names.
const MostEarly = 4

// EarlySender is the hash of a process's name, or zero, and the label until which its early message is recent.
type EarlySender struct {
	Name  uint32 `json:"name,omitempty"`
	Until int64  `json:"until,omitempty,string"`
}

// Times lists the fields that are times or their differences.
func (s *ClockState) Times() []*int64 {
	return []*int64{
		&s.Place, &s.Shift, &s.High, &s.HLC, &s.Period, &s.Lead, &s.EarlierLead,
		&s.OffsetLo, &s.OffsetHi, &s.Base, &s.Unexplained, &s.BeliedUntil, &s.Excused, &s.ExcusedAt, &s.Drag, &s.DraggedUntil,
	}
}

// valid reports whether it can be computed with. It may be nil.
func (s *ClockState) valid() bool {
	outOfRange := func(t *int64) bool { return *t < -MaxTime || *t > MaxTime && t != &s.HLC }
	return s == nil || Range{s.OffsetLo, s.OffsetHi}.Valid() && !slices.ContainsFunc(s.Times(), outOfRange)
}
