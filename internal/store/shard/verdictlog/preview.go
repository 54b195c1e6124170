package verdictlog

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A verdict is saved once two replicas have reached it, and the third may be pausing just then. Its
// followers need not wait for that: they read a preview, which is the saved stretch itself.

// mostPreviewed bounds the pieces. The readers of a replica that is further behind are served by another.
const mostPreviewed = 128

// unnumbered stands for a slot that a preview spells. The table may have no such slot yet, or a wrong one.
const unnumbered = math.MaxUint32

// preview is a piece of a stretch that is saved and not yet released. It never changes.
type preview struct {
	// block has the piece's records alone, unless those are of quiet pairs. slots has one for each of its labels.
	block
	slots []*slot
	last  uint64
	base  int64
	// spelt has the slots that its stretch spells, by their numbers in this generation.
	spelt      map[uint32]*slot
	generation uint64
}

// Previewed returns the newest ordinal that is released or has a preview. Any goroutine may call it.
func (l *Log) Previewed() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.previewed()
}

func (l *Log) previewed() uint64 {
	if n := len(l.previews); n > 0 {
		return l.previews[n-1].last
	}
	return l.Released()
}

// Preview lets the readers that ask for it have a stretch which is certain to be released, and which follows Previewed.
// It reports whether it could. Any goroutine may call it.
func (l *Log) Preview(s Stretch) bool {
	s.Data = bytes.Clone(s.Data)
	c, err := s.read()
	spelt := make(map[uint32]*slot, len(c.numbers))
	for i, number := range c.numbers {
		spelt[uint32(number)] = c.slots[i]
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// An expiry gives the slots' numbers to others.
	if err != nil || l.spool == nil || s.After != l.previewed() || c.expired != l.expired || len(l.previews) >= mostPreviewed {
		return false
	}
	fresh, after := make([]*preview, len(c.pieces)), s.After
	for i, p := range c.pieces {
		if fresh[i] = l.newPreview(after, p, spelt, c.generation); fresh[i] == nil {
			return false
		}
		after += p.count
	}
	l.previews = append(l.previews, fresh...)
	l.wakeIf(func(r *Reader) bool { return r.previews && slices.ContainsFunc(fresh, r.wantsAny) })
	return true
}

// newPreview needs the lock. It returns nil if the piece makes no sense.
func (l *Log) newPreview(after uint64, from piece, spelt map[uint32]*slot, generation uint64) *preview {
	p := &preview{block: block{first: after + 1, data: from.records}, last: after + from.count, spelt: spelt, generation: generation}
	if from.isGroup() {
		p.data = slices.Concat(groupMark, from.records)
		return p
	}
	var err error
	if p.labels, err = readLabels(p.data, 0); err != nil || from.count == 0 || uint64(len(p.labels)) != from.count {
		return nil
	}
	p.base, _ = binary.Varint(from.base)
	p.slots = make([]*slot, len(p.labels))
	spellings := l.spellings(spelt, generation)
	last := uint32(unnumbered)
	for i, v := range p.labels {
		if i > 0 && v.slot == last {
			p.slots[i], p.labels[i].slot = p.slots[i-1], p.labels[i-1].slot
			continue
		}
		last = v.slot
		var s *slot
		for k := 0; k < len(spellings) && s == nil; k++ {
			s = spellings[k][v.slot]
		}
		if s != nil {
			p.labels[i].slot = unnumbered
		} else if l.generation == generation && int(v.slot) < len(l.slots) {
			s = l.slots[v.slot]
		}
		if p.slots[i] = s; s == nil {
			return nil
		}
	}
	return p
}

// spellings needs the lock. It lists what a new stretch and the previews before it spell, newest first. Most spell nothing.
func (l *Log) spellings(newest map[uint32]*slot, generation uint64) []map[uint32]*slot {
	all := []map[uint32]*slot{newest}
	for k := len(l.previews) - 1; k >= 0 && l.previews[k].generation == generation; k-- {
		all = append(all, l.previews[k].spelt)
	}
	return slices.DeleteFunc(all, func(spelt map[uint32]*slot) bool { return len(spelt) == 0 })
}

// dropPreviews needs the lock.
func (l *Log) dropPreviews(upTo uint64) {
	l.previews = slices.DeleteFunc(l.previews, func(p *preview) bool { return p.last <= upTo })
}

// AllowPreviews lets a reader of released verdicts go on into the previews.
func (r *Reader) AllowPreviews() { r.previews = true }

// nextPreview needs the lock. It returns the one that follows what the reader has passed, and that ordinal.
// Beyond the released verdicts, only the judge here says that those which it has moved over are unwanted.
func (r *Reader) nextPreview() (_ *preview, after uint64) {
	released := r.log.Released()
	if after = max(r.passed, min(r.at.ordinal, released)); r.previews && after >= released {
		for _, p := range r.log.previews {
			if p.last > after {
				return p, after
			}
		}
	}
	return nil, after
}

func (r *Reader) wantsAny(p *preview) bool {
	if p.labels == nil {
		return r.kinds&groupKinds(p.data) != 0
	}
	r.checkAnswers(p.generation, r.log.expiries)
	return r.nextWanted(p, 0) < len(p.labels)
}

// nextWanted returns the index of the first label from one on that the filter accepts, or their number.
func (r *Reader) nextWanted(p *preview, from int) int {
	// A predicate's verdicts come in runs.
	var refused *slot
	for i, v := range p.labels[from:] {
		answer := uint8(unasked)
		if uint64(v.slot) < uint64(len(r.answers)) {
			answer = r.answers[v.slot]
		}
		switch {
		case answer == rejected || r.kinds&(1<<v.kind) == 0 || p.slots[from+i] == refused:
		case answer == accepted || r.filter == nil || r.filter.Predicate(p.slots[from+i].predicate):
			return from + i
		default:
			refused = p.slots[from+i]
		}
	}
	return len(p.labels)
}

// scanPreview is scan for a preview.
func (r *Reader) scanPreview(p *preview, emit func(*verdict.Verdict)) error {
	if r.group != nil && &r.group.block.data[0] != &p.data[0] {
		r.group = nil
	}
	if p.labels == nil {
		return r.scanGroup(p.block, emit)
	}
	for i := r.nextWanted(p, int(r.at.ordinal+1-p.first)); i < len(p.labels); i = r.nextWanted(p, i+1) {
		in := varint.NewReader(p.data)
		if i > 0 {
			in = varint.NewReader(p.data[p.labels[i-1].end:])
		}
		var rec record
		rec.read(&in)
		if err := rec.decode(&r.verdict, p.slots[i], p.base); err != nil {
			return err
		}
		r.at.ordinal = p.first + uint64(i)
		emit(&r.verdict)
	}
	r.at.ordinal = p.last
	return nil
}
