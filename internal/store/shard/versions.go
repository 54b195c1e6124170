package shard

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Every shard keeps the earlier versions of the rules, alike. One that was away takes from
// another those that it missed, and an old verdict is explained by the rules of its time.

const (
	// Of the versions that no shard needs, the newest mostPast are kept, up to pastBytes.
	mostPast, pastBytes = 256, 256 << 10
	// One of outlineFrom bytes or more counts only in outline. A restored shard may need it again,
	// so the newest of those that fit in wholeBytes are kept whole too.
	outlineFrom, wholeBytes = 8 << 10, 1 << 20
	// An entry that has dueBytes of versions takes those of no further request.
	dueBytes = 1 << 20
)

// Rules is the newest version that a shard has taken. Its From is the date that the cluster stated.
type Rules struct {
	entry.Rules
	// Set is nil until the shard is given its first rules.
	Set *rules.Set
	// Since is the time from which the shard applies them. It is later than From if the shard had judged further when it took them.
	Since int64
	// Earlier holds the versions before, oldest first.
	Earlier []Past
	// Formers has the sources of many more, newest first.
	Formers []Former
}

// Past is an earlier version of the rules, without its placement.
type Past struct {
	entry.Rules
	// Outline is set for a large version, whose Source may be dropped once no shard needs it.
	// It has the settings and conditions, and hardly any names.
	Outline []byte
	// Since is as in Rules. Until, unless it is 0, is how far the shard had applied the version when it heard that
	// another replaced it. Only these two differ between shards.
	Since, Until int64
}

// Terms returns the shortest source that has the version's settings and conditions.
func (p *Past) Terms() []byte {
	if len(p.Outline) > 0 {
		return p.Outline
	}
	return p.Source
}

func (r *Rules) all() []Past {
	return append(slices.Clone(r.Earlier), Past{Rules: r.Rules, Since: r.Since})
}

// Sets returns the versions that are kept, oldest first. Large ones are only in outline.
func (r *Rules) Sets() (sets []*rules.Set) {
	for _, past := range r.Earlier {
		if set, err := rules.ParseSaved(past.Terms()); err == nil {
			sets = append(sets, set)
		}
	}
	if r.Set == nil {
		return sets
	}
	return append(sets, r.Set)
}

// Due returns the versions that a shard takes in one entry after the given one. It judges between entries, so it could
// otherwise pass a version's date under an older one. That matters most for the two of one request, which are never parted.
func (r *Rules) Due(version uint64) (due []entry.Rules) {
	size, request := 0, uint64(0)
	for next, ok := r.Next(version); ok && (size < dueBytes || request != 0 && next.Request == request); next, ok = r.Next(next.Version) {
		due, size, request = append(due, next), size+len(next.Source)+len(next.Placement), next.Request
	}
	return due
}

// Next returns the version that a shard takes after the given one, if there is any. It passes over
// those that are lost, which a restore of old archives can cause, and then says so.
func (r *Rules) Next(version uint64) (next entry.Rules, ok bool) {
	if version >= r.Version {
		return next, false
	}
	all := r.all()
	i := slices.IndexFunc(all, func(p Past) bool { return p.Version > version })
	if next = all[i].Rules; next.Previous() > version || len(next.Source) == 0 {
		next = afterLost(all, i, version)
	}
	next.Placement, next.Final, next.Superseded = r.Placement, true, next.Version < r.Version
	return next, true
}

// afterLost returns the first version from an index on that is kept and was not replaced, for a shard that has another.
func afterLost(all []Past, i int, has uint64) entry.Rules {
	// Without a date, it is all the time that the shard has yet to decide.
	var from int64
	switch first := all[i]; {
	case first.Previous() > has:
	case !first.Replaces:
		from = math.MaxInt64
	case i > 0 && all[i-1].Version == has:
		from = all[i-1].From
	}
	for ; i < len(all)-1; i++ {
		p, after := all[i], all[i+1]
		follows := after.Previous() == p.Version
		if follows && after.Replaces {
			continue
		}
		if len(p.Source) > 0 {
			break
		}
		if from = min(from, p.From); !follows {
			from = 0
		}
	}
	next := all[i].Rules
	if next.Skips = from < next.From; next.Skips {
		next.SkipsFrom = from
	}
	return next
}

// MadeBy returns the version that a request made, if it did.
func (r *Rules) MadeBy(request uint64) (entry.Rules, bool) {
	for _, p := range r.all() {
		if p.Request == request {
			return p.Rules, true
		}
	}
	return entry.Rules{}, false
}

// SinceOf returns the time from which the shard applies a version, if it has taken and kept that.
func (r *Rules) SinceOf(version uint64) (int64, bool) {
	for _, p := range r.all() {
		if p.Version == version {
			return p.Since, true
		}
	}
	return 0, false
}

// At returns the version that applies at a time, unless that is no longer kept.
func (r *Rules) At(time int64) (Past, bool) { return r.Delayed(time, nil) }

// Delays gives the time from which a shard applies each version that it took after passing its date.
// Under the complement of its number, it has the Until of a version.
type Delays map[uint64]int64

// Delays returns the shard's own.
func (r *Rules) Delays() Delays {
	delays := Delays{}
	for _, p := range r.all() {
		if p.Since != p.From {
			delays[p.Version] = p.Since
		}
		if p.Until != 0 {
			delays[^p.Version] = p.Until
		}
	}
	return delays
}

// Delayed is At for a shard with the given delays.
func (r *Rules) Delayed(time int64, delays Delays) (Past, bool) {
	var after Past
	for _, p := range slices.Backward(r.all()) {
		since, late := delays[p.Version]
		if !late {
			since = p.From
		}
		if replaced := after.Replaces && after.Previous() == p.Version && time >= delays[^p.Version]; !replaced && (since <= time || p.Version == 1) {
			return p, true
		}
		after = p
	}
	return Past{}, false
}

// Outgone returns the version that stays in force while the newest is pending.
func (r *Rules) Outgone() (Past, bool) {
	if !r.Pending {
		return Past{}, false
	}
	p, ok := r.At(r.From - 1)
	return p, ok && len(p.Source) > 0
}

// succeed makes r the version after another, which the shard applies up to a time. It drops what it need not keep of the older ones.
func (r *Rules) succeed(before *Rules, until int64) {
	last := Past{Rules: before.Rules, Since: before.Since}
	if r.Replaces && until > before.Since {
		last.Until = until
	}
	if last.Placement = nil; len(last.Source) >= outlineFrom {
		last.Outline = before.Set.Outline()
	}
	r.Earlier, r.Formers = append(slices.Clone(before.Earlier), last), before.formersAfter(r.Source)
	needed := r.KeepFrom
	if p, pending := r.Outgone(); pending {
		needed = min(needed, p.Version)
	}
	count, size, whole := 0, 0, 0
	for i := len(r.Earlier) - 1; i >= 0; i-- {
		p := &r.Earlier[i]
		if p.Version >= needed {
			continue
		}
		switch {
		case len(p.Outline) == 0:
		case whole+len(p.Source) <= wholeBytes:
			whole += len(p.Source)
		default:
			p.Source = nil
		}
		if count == mostPast || size >= pastBytes {
			r.Earlier = slices.Clone(r.Earlier[i+1:])
			return
		}
		count, size = count+1, size+len(p.Terms())
	}
}

// appendStored appends what readStored reads. It begins with a zero. Earlier releases stored
// only the newest version, which begins with its number.
func (r *Rules) appendStored(b []byte) []byte {
	b = varint.AppendUints(append(b, 0), uint64(len(r.Earlier)))
	for _, p := range r.all() {
		b = varint.AppendInts(varint.AppendBytes(varint.AppendBytes(p.Decision.Append(b), p.Append(nil)), p.Outline), p.Since)
	}
	if len(r.Formers) > 0 || slices.ContainsFunc(r.Earlier, func(p Past) bool { return p.Until != 0 }) {
		b = append(b, emptyCalendar...)
		for _, p := range r.Earlier {
			b = varint.AppendInts(b, p.Until)
		}
	}
	return appendFormers(b, r.Formers)
}

// readStored leaves Set to the caller.
func readStored(stored []byte) (Rules, error) {
	r := varint.NewReader(stored)
	if stored[0] != 0 {
		newest := entry.ReadWholeRules(&r)
		return Rules{Rules: newest, Since: newest.From}, r.Err()
	}
	r.Byte()
	all := make([]Past, r.Count()+1)
	for i := range all {
		decision := entry.ReadDecision(&r)
		all[i].Rules = entry.ReadWholeRules(new(varint.NewReader(slices.Clone(r.Bytes()))))
		all[i].Decision, all[i].Outline, all[i].Since = decision, slices.Clone(r.Bytes()), r.Int()
	}
	last := all[len(all)-1]
	newest := Rules{Rules: last.Rules, Since: last.Since, Earlier: all[:len(all)-1]}
	if r.Len() > 0 {
		newest.readCalendar(&r)
	}
	for i := 0; i < len(newest.Earlier) && r.Len() > 0; i++ {
		newest.Earlier[i].Until = r.Int()
	}
	newest.Formers = readFormers(&r)
	return newest, r.Err()
}
