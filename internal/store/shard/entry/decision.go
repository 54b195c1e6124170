package entry

import "github.com/skewmon/skewmon/internal/base/varint"

// Decision is what the control shard settles about a version of the rules, once for all shards.
type Decision struct {
	// Request names the request that made the version, so that a repeat of it makes no other.
	Request uint64
	// KeepFrom is the oldest version that some shard may have yet to take.
	KeepFrom uint64
	// Leap counts the numbers just before its own that were left out, since a shard that had not answered may have them.
	Leap uint64
	// Floor is how far the shards had decided. No later version has an earlier date.
	Floor int64
	// Final says that the control shard has taken the version. Until then it is a proposal,
	// which that shard may refuse for its size, or date later.
	Final bool
	// Held says, of a proposal, that the control shard too has stopped judging for it. Its date then turns on no judge.
	Held bool
	// Pending says that its date had yet to come. Replaces says that that of the version before
	// still had, so that the one before never applies.
	Pending, Replaces bool
	// Superseded says, to a shard that takes the version late, that there is a newer one already.
	Superseded bool
	// Skips says, to such a shard, that it cannot be given the rules of the time from SkipsFrom to this version's date.
	Skips     bool
	SkipsFrom int64
}

const (
	flagFinal = 1 << iota
	flagPending
	flagReplaces
	flagSuperseded
	flagSkips
	flagLeaps
	flagHeld
)

// HeldRequest makes the Request of a change that lists the control shard among those to hold. The fourth
// release obeys that list but knows no flag Held. Its own requests are odd, so an even one stands for the flag.
func HeldRequest(random uint64) uint64 { return max(random&^1, 2) }

// AskedHeld reports whether the fourth release has proposed the version for a HeldRequest.
func (d Decision) AskedHeld() bool { return !d.Dated() && d.Request == HeldRequest(d.Request) }

// Dated reports whether the version's date follows from the log alone, in a shard that is held for it.
func (d Decision) Dated() bool { return d.Final || d.Held }

// Previous returns the version that the control shard had before this one.
func (r *Rules) Previous() uint64 { return r.Version - r.Leap - 1 }

// Hold stops the judging until the given version of the rules has come, so that its date can
// be later than all that the shard decides. Only that version or a Release ends it.
type Hold struct {
	Version uint64
	// Unchanged names the rules that it has as the version before does. They judge on if it is long in coming.
	Unchanged []string
}

// Hold adds a hold.
func (b *Builder) Hold(h Hold) { b.b = h.Append(append(b.b, tagHold)) }

// Append appends the form that ReadHold reads.
func (h Hold) Append(b []byte) []byte {
	b = varint.AppendUints(b, h.Version, uint64(len(h.Unchanged)))
	for _, name := range h.Unchanged {
		b = varint.AppendBytes(b, name)
	}
	return b
}

// ReadHold reads what Hold.Append wrote.
func ReadHold(r *varint.Reader) Hold {
	h := Hold{Version: r.Uint()}
	for range r.Count() {
		h.Unchanged = append(h.Unchanged, r.Text())
	}
	return h
}

// Release ends the hold with the given number, if that is still the shard's newest.
type Release uint64

// Release adds a release.
func (b *Builder) Release(r Release) { b.b = varint.AppendUints(append(b.b, tagRelease), uint64(r)) }

// Append appends the form that ReadDecision reads.
func (d Decision) Append(b []byte) []byte {
	flags := varint.Bit(d.Final, flagFinal) | varint.Bit(d.Pending, flagPending) | varint.Bit(d.Replaces, flagReplaces) |
		varint.Bit(d.Superseded, flagSuperseded) | varint.Bit(d.Skips, flagSkips) | varint.Bit(d.Leap > 0, flagLeaps) | varint.Bit(d.Held, flagHeld)
	b = varint.AppendInts(varint.AppendUints(append(b, flags), d.Request, d.KeepFrom), d.Floor)
	if d.Skips {
		// The empty text is where the third release outlined those rules.
		b = varint.AppendBytes(varint.AppendInts(b, d.SkipsFrom), "")
	}
	if d.Leap > 0 {
		b = varint.AppendUints(b, d.Leap)
	}
	return b
}

// ReadDecision reads what Decision.Append wrote.
func ReadDecision(r *varint.Reader) Decision {
	flags := r.Byte()
	d := Decision{
		Request: r.Uint(), KeepFrom: r.Uint(), Floor: r.Int(), Final: flags&flagFinal != 0, Pending: flags&flagPending != 0,
		Replaces: flags&flagReplaces != 0, Superseded: flags&flagSuperseded != 0, Skips: flags&flagSkips != 0, Held: flags&flagHeld != 0,
	}
	if d.Skips {
		d.SkipsFrom, _ = r.Int(), r.Bytes()
	}
	if flags&flagLeaps != 0 {
		d.Leap = r.Uint()
	}
	return d
}
