package counts

import (
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Several passes, and the late lines of each, may find one witness. All their verdicts go by one record of what is published,
// and one that says nothing new but more time becomes an extension. So a witness is reported once, whoever finds it first.

// record has the published witnesses that may be found again, the most recently found last.
type record struct {
	witnesses []published
	// standing is the hash of the main pass's newest verdict, if that is a violation. The next one gives its end.
	standing uint64
}

// published is a witness, and the time that its verdicts cover.
type published struct {
	event.Range
	// cited is a hash of its intervals, and names has a bit for each of their processes.
	cited, names uint64
	// began is when those intervals first held together, which may be before its verdict's date.
	began  int64
	proven bool
	// resumes says that the main pass may take it up again. After a skew window or a change of members it reports it anew.
	resumes bool
	// late says that its newest verdict is.
	late bool
}

// The record keeps so many of the newest witnesses. It keeps as many again that are late, and as many that began in
// time of a member's which has yet to be judged again, however many others follow. So it does not grow in a storm or a silence.
const mostPublished = 64

// note takes a pass's new verdicts.
func (r *rule) note(p *pass, verdicts []verdict.Verdict) {
	for i := range verdicts {
		r.record.rehash(&verdicts[i])
	}
	// Those that have waited for a relay come last in a run, but are of earlier time than the pass's own.
	for i := range verdicts {
		if v := &verdicts[i]; v.Rule != p.name && v.Status == verdict.Violated && v.Until != 0 {
			// Its wait for a proof is over, so one that comes now makes no new violation.
			r.noteLate(v, v.Proven || !r.Lasts)
		}
	}
	for i := range verdicts {
		switch v := &verdicts[i]; {
		case v.Rule != p.name:
		case !p.late:
			r.noteOwn(v)
		case v.Status == verdict.Violated:
			r.noteLate(v, v.Proven)
		}
	}
}

// Recall implements kernel.Recorder.
func (r *rule) Recall(v *verdict.Verdict) {
	if v.Status != verdict.Violated || v.Folded {
		return
	}
	r.record.rehash(v)
	if own := publishedOf(v, v.Proven); r.record.find(own.cited) == nil {
		own.resumes = true
		r.keep(own)
	}
}

// noteOwn takes a verdict of the main pass.
func (r *rule) noteOwn(v *verdict.Verdict) {
	if r.For > 0 {
		r.unsettled.note(v)
	}
	all := &r.record
	if last := all.find(all.standing); last != nil {
		last.Hi = max(last.Hi, v.From)
		// A count gives that reason whenever a clock is bad, also where a silence ended the witness.
		last.resumes = last.resumes && (v.Reason != verdict.Skew || v.Crosses() || r.fellSilent(v.From))
	}
	all.standing = 0
	for i := 0; i < len(all.witnesses) && v.Ended; i++ {
		all.witnesses[i].resumes = false
	}
	if v.Status != verdict.Violated || v.Folded {
		return
	}
	own := publishedOf(v, v.Proven)
	// Uncertain time starts a new stretch, unless a late verdict has filled that.
	if known := all.find(own.cited); known.covers(v) && known.resumes && (!r.Lasts || known.late) {
		v.Message, own.proven = verdict.Resumed, known.proven
	}
	own.resumes, all.standing = true, own.cited
	r.keep(own)
}

// noteLate takes a late violation, and whether a later proof of it would be no news.
func (r *rule) noteLate(v *verdict.Verdict, final bool) {
	own := publishedOf(v, final)
	if v.Folded || v.Extends() && r.record.find(own.cited) == nil {
		// An extension reports no witness, so the main pass may yet do that.
		return
	}
	if known := r.record.find(own.cited); known.covers(v) {
		if message := known.extend(own.Range); !v.Extends() {
			v.Message = message
		}
		own.Range, own.proven, own.resumes = known.Range, final || known.proven, known.resumes
	}
	if group := r.main.first; group != nil && slices.Equal(r.main.line.Name(group).Processes, v.Processes) {
		own.resumes = true
	}
	own.late = true
	r.keep(own)
}

func publishedOf(v *verdict.Verdict, proven bool) published {
	own := published{Range: event.Range{Lo: v.From, Hi: max(v.From, v.Until)}, began: past.Began(v), proven: proven}
	for i := range v.Intervals {
		x := &v.Intervals[i]
		name := hashOf(x.Process)
		// A sum does not depend on the order, which for a sum's terms is not that of the members.
		own.cited, own.names = own.cited+mix(mix(name^x.Incarnation)^x.Seq), own.names|1<<(name%64)
	}
	return own
}

func (all *record) find(cited uint64) *published {
	for i := len(all.witnesses) - 1; i >= 0 && cited != 0; i-- {
		if all.witnesses[i].cited == cited {
			return &all.witnesses[i]
		}
	}
	return nil
}

// covers reports whether a witness is published, and at least as certain as a new verdict of it.
func (w *published) covers(v *verdict.Verdict) bool { return w != nil && (w.proven || !v.Proven) }

// extend takes in more of its time, and returns the message that says so.
func (w *published) extend(more event.Range) string {
	switch {
	case more.Lo == w.Hi:
		w.Hi = more.Hi
		return verdict.WentOn
	case more.Hi == w.Lo:
		w.Lo = more.Lo
		return verdict.BeganEarlier
	}
	return verdict.AlsoHeld
}

// keep puts a witness last in the record, and now and then lets go of those that are too old.
func (r *rule) keep(own published) {
	all := &r.record
	before := len(all.witnesses)
	all.witnesses = append(slices.DeleteFunc(all.witnesses, func(w published) bool { return w.cited == own.cited }), own)
	if n := len(all.witnesses); n == before || n%(mostPublished/2) != 0 || n <= mostPublished {
		return
	}
	// By the bits of names, a witness that began up to there may be found again.
	var owing uint64
	var owedTo [64]int64
	for _, m := range r.roll.seats {
		if to := r.judgedAgainTo(m); to > column.Dawn {
			bit := hashOf(r.Members[m].Track.Name) % 64
			owing, owedTo[bit] = owing|1<<bit, max(owedTo[bit], to+r.margin()+r.mostReach())
		}
	}
	mayReturn := func(w *published) bool {
		for names := w.names & owing; names != 0; names &= names - 1 {
			if w.began <= owedTo[bits.TrailingZeros64(names)] {
				return true
			}
		}
		// The sixth release did not note whom one cites.
		return w.names == 0 && owing != 0
	}
	first, late, owed := len(all.witnesses), 0, 0
	for age, w := range slices.Backward(all.witnesses) {
		switch {
		case len(all.witnesses)-age <= mostPublished:
		case w.late && late < mostPublished:
			late++
		case !w.late && owed < mostPublished && mayReturn(&w):
			owed++
		default:
			continue
		}
		first--
		all.witnesses[first] = w
	}
	all.witnesses = slices.Delete(all.witnesses, 0, first)
}

// expire lets go of the witnesses that ended with their members before a label, since no pass goes back so far.
func (all *record) expire(before int64) {
	all.witnesses = slices.DeleteFunc(all.witnesses, func(w published) bool { return !w.resumes && w.Hi < before && w.cited != all.standing })
}

// judgedAgainTo returns the label up to which a witness of a member may have begun, and yet be found again by a late pass, or Dawn.
func (r *rule) judgedAgainTo(m int32) int64 {
	to := int64(column.Dawn)
	if r.Marks[m].New < r.main.front.New {
		// No later witness can cite it yet.
		to = r.Marks[m].New
	}
	for _, d := range r.debts {
		if d.member == m {
			to = max(to, d.Hi)
		}
	}
	for _, p := range append([]*pass{r.main}, r.late...) {
		for _, owed := range p.members[m].owed {
			to = max(to, owed.Hi)
		}
	}
	return to
}

// fellSilent reports whether the main pass has gone on without some member from a label.
func (r *rule) fellSilent(label int64) bool {
	return slices.ContainsFunc(r.roll.seats, func(m int32) bool {
		owed := r.main.members[m].owed
		return r.Marks[m].New == label && r.Members[m].Absent() == nil || kernel.Within(owed, label) && !kernel.Within(owed, label-1)
	})
}

// hashOf is FNV-1a.
func hashOf(name string) uint64 {
	hash := uint64(0xcbf29ce484222325)
	for _, b := range []byte(name) {
		hash = (hash ^ uint64(b)) * 0x100000001b3
	}
	return mix(hash)
}

// mix lets each bit of a word change all the others.
func mix(word uint64) uint64 {
	word = (word ^ word>>32) * 0x9e3779b97f4a7c15
	return word ^ word>>29
}

func (all *record) visit(c *serial.Codec) {
	visit := func(w *published) {
		serial.Ints(c, &w.Lo, &w.Hi)
		serial.Ints(c, &w.cited)
		c.Bools(&w.proven, &w.resumes, &w.late)
		if c.Since(serial.Seventh) {
			serial.Ints(c, &w.names)
			serial.Ints(c, &w.began)
		}
	}
	if serial.Slice(c, &all.witnesses, visit); c.Since(serial.Seventh) {
		serial.Ints(c, &all.standing)
		return
	}
	// The sixth release kept the newest apart. It had no names, which marks a witness for rehash.
	var newest published
	if visit(&newest); newest.cited != 0 {
		all.witnesses, all.standing = append(all.witnesses, newest), newest.cited
	}
	for i := range all.witnesses {
		// It did not note what ended one. A resumed verdict is published all the same, and only not counted again.
		all.witnesses[i].resumes = true
	}
}

// rehash lets find see a violation that the sixth release has published, and hashed in its own way.
func (all *record) rehash(v *verdict.Verdict) {
	if v.Status != verdict.Violated || !slices.ContainsFunc(all.witnesses, func(w published) bool { return w.names == 0 }) {
		return
	}
	var old uint64
	add := func(word uint64) { old = (old ^ word) * 0x100000001b3 }
	for _, x := range v.Intervals {
		for _, b := range []byte(x.Process) {
			add(uint64(b))
		}
		add(x.Incarnation)
		add(x.Seq)
	}
	own := publishedOf(v, v.Proven)
	for i := range all.witnesses {
		if w := &all.witnesses[i]; w.names == 0 && w.cited == old {
			w.cited, w.names = own.cited, own.names
		}
	}
	if all.standing == old {
		all.standing = own.cited
	}
}
