package check

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// heldEvents is how many events may wait in memory for a sender's that are further down the file.
var heldEvents = 1 << 20

// screened marks the frames in which no chain of messages can contradict an offset. The detector
// searches back from each receipt in the others, which takes many times as long as all the rest.
func screened(batches iter.Seq2[batch, error], epsilon int64) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		s, rest := screen{order: newCausalOrder(epsilon)}, newSorter()
		defer rest.store.close()
		var failure error
		var fall int64
		for b, err := range batches {
			if s.events > heldEvents {
				// Only the end of the file shows whether what they wait for is missing.
				s.order.expect(b.frames)
				err, fall = cmp.Or(rest.put(b.frames), err), b.fall
			} else {
				s.hold(b)
			}
			if !s.passOn(math.MaxInt, yield) {
				return
			}
			if err != nil {
				failure = err
				break
			}
		}
		s.order.ended = true
		for b, err := range rest.drain {
			b.fall, failure = fall, cmp.Or(err, failure)
			s.hold(b)
			// Those that still wait do so for sorted frames, of which each process may have two in the way.
			if !s.passOn(8*heldEvents, yield) {
				return
			}
		}
		if s.passOn(-1, yield) && failure != nil {
			yield(batch{toCome: noneBehind}, failure)
		}
	}
}

// screen holds batches until all that their events follow has been seen.
type screen struct {
	order  causalOrder
	held   []heldBatch
	events int
	// begun says that some event has given an offset.
	begun bool
}

type heldBatch struct {
	batch
	// parts runs beside the frames, if the screen had begun.
	parts []*part
}

func (s *screen) hold(b batch) {
	held := heldBatch{batch: b}
	held.frames = slices.Clone(b.frames)
	s.begun = s.begun || slices.ContainsFunc(b.frames, func(f frame) bool { return f.offsets })
	for i := range held.frames {
		s.events += held.frames[i].Count
		if s.begun {
			held.parts = append(held.parts, s.order.add(&held.frames[i]))
		}
	}
	s.order.run()
	s.held = append(s.held, held)
}

// passOn yields the batches that wait for nothing, and any more that leave too many events held. It returns what yield did.
func (s *screen) passOn(most int, yield func(batch, error) bool) bool {
	for len(s.held) > 0 && (s.events > most || !slices.ContainsFunc(s.held[0].parts, s.order.waits)) {
		if !yield(s.release(), nil) {
			return false
		}
	}
	return true
}

func (s *screen) release() batch {
	b := s.held[0]
	s.held = slices.Delete(s.held, 0, 1)
	for i := range b.frames {
		b.frames[i].consistent = b.parts == nil || s.order.clears(b.parts[i])
		s.events -= b.frames[i].Count
	}
	return b.batch
}
