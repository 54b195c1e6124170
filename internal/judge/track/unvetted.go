package track

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A receipt's HLC says how late a reading can have reached it, and so whose offsets a chain to it may contradict.
// Whatever is left of the ration, those chains get a search of their own, which stops at relays whose own offsets vouch for
// them. If that is cut, those offsets prove nothing from then on. Unlike ones that are Belied they still refute and
// confirm, since nothing is known against them.

// Each event earns vettingSteps for those searches, up to mostDebt. Any search may take that many.
const vettingSteps = 32

// vetting is what that takes for one process.
type vetting struct {
	// claim, if it claims any, is how far ahead its newest offset allows it to be. One that gives no HLC begins no chain.
	claim            int64
	claims, unvetted bool
	debt             int
}

func (v *vetting) visit(c *serial.Codec) {
	serial.Ints(c, &v.claim)
	serial.Ints(c, &v.debt)
	c.Bools(&v.claims, &v.unvetted)
}

// leastClaims, if known, are at most the claims of all processes, and of those that are not unvetted.
type leastClaims struct {
	all, vetted int64
	known       bool
}

func (l *leastClaims) visit(c *serial.Codec) {
	serial.Ints(c, &l.all, &l.vetted)
	c.Bools(&l.known)
}

func (l *leastClaims) include(v *vetting) {
	if !l.known {
		*l = leastClaims{math.MaxInt64, math.MaxInt64, true}
	}
	if v.claims {
		l.all = min(l.all, v.claim)
	}
	if v.claims && !v.unvetted {
		l.vetted = min(l.vetted, v.claim)
	}
}

// Unvetted reports whether a chain that was not followed may contradict the process's offsets.
func (t *Track) Unvetted() bool { return t.vetting.unvetted }

// noteClaim takes in the process's new events, and its newest offset.
func (t *Track) noteClaim() {
	t.vetting.debt = max(t.vetting.debt-vettingSteps*int(min(t.count-t.checked, mostDebt)), 0)
	e := t.At(t.count - 1)
	if !e.OK() {
		return
	}
	if offset, reports := e.Clock().Reported(); reports && !t.writer.hlc.IsZero() {
		t.vetting.claim, t.vetting.claims = offset.Hi, true
		t.store.leastClaims.include(&t.vetting)
	}
}

// chainLead returns the most by which a chain to e can have begun at a later reading.
func (e At) chainLead() int64 {
	latest := int64(-event.MaxTime)
	for l := range e.Chunk.table.LinksOf(e.Index) {
		if l.Full == 0 {
			return e.Drag()
		}
		latest = max(latest, e.Chunk.table.Fulls[l.Full-1].HLC.L)
	}
	return latest - e.Point().Time
}

// needsVetting returns how far ahead a chain with that lead would show its origin, if e's offset is true. It reports whether that matters.
func (e At) needsVetting(lead int64) (ahead int64, matters bool) {
	t, s := e.Track(), e.Track().store
	own, reports := e.Clock().Reported()
	// In a file, the frames that no chain contradicts are known beforehand.
	if !reports || e.Has(Bad) || e.FromSDK() || s.Offline && !t.unrationed(e.Pos()) {
		return 0, false
	}
	ahead = bounds.Clamp(lead) + bounds.Clamp(own.Lo)
	return ahead, s.leastClaims.known && (ahead > s.leastClaims.vetted || ahead > s.leastClaims.all && !t.Unvetted())
}

// vet follows the chains to e that may contradict an offset, but for those from a reading on, which have been followed.
func (e At) vet(followedFrom int64) {
	t, s := e.Track(), e.Track().store
	if !t.hasReported {
		return
	}
	lead := e.chainLead()
	if _, matters := e.needsVetting(lead); !matters {
		return
	}
	own, _ := e.Clock().Reported()
	latest := e.Point().Time - bounds.Clamp(own.Lo)
	since := latest + max(s.leastClaims.all, own.Lo-e.Epsilon()) + 1
	if since >= followedFrom {
		return
	}
	// The caller may yet ask whether its own search was cut.
	defer func(cut bool) { s.chainSearch.Cut = cut }(s.chainSearch.Cut)
	search, query := s.freshPursuit(since)
	query.vouchedBy = latest
	spent, done := search.Follow(e, query, max(mostDebt-t.vetting.debt, vettingSteps))
	t.vetting.debt = min(t.vetting.debt+spent, mostDebt)
	for _, stamp := range search.Stamps {
		if sent := s.saved(stamp); sent.OK() && Disputable(e, sent, e.Epsilon()) {
			s.chainEnds = append(s.chainEnds, chainEnds{sent, e})
		}
	}
	if missing, ok := search.worstAbsent(anyStamp); ok {
		// With no lead it casts no doubt, and only has the receipt followed again.
		t.noteMissing(unheard{missing: missing, pos: e.Pos(), time: e.Point().Time})
	}
	if !done {
		e.leaveUnvetted(lead)
	}
}

// vouches reports whether e had happened by a true time, by an offset that no chain contradicts. Then so had all that it follows.
func (e At) vouches(by int64) bool {
	own, reports := e.Clock().Reported()
	return reports && e.Point().Time-own.Lo <= by && !e.Has(Bad|Belied) && !e.Track().Unvetted() && !e.FromSDK()
}

// leaveUnvetted takes in that chains to e, which were early by at most lead, have not been followed.
func (e At) leaveUnvetted(lead int64) {
	if !e.OK() {
		return
	}
	ahead, matters := e.needsVetting(lead)
	if !matters {
		return
	}
	t, s := e.Track(), e.Track().store
	s.leastClaims = leastClaims{}
	for _, origin := range s.byID {
		if v := &origin.vetting; v.claims && v.claim < ahead {
			v.unvetted, t.vetting.unvetted = true, true
		}
		s.leastClaims.include(&origin.vetting)
	}
}
