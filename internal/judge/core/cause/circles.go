package cause

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Circles puts two processes in one circle once either has received a stamp of the other. No chain leads from one circle to another,
// which settles a walk that is too long to finish. It changes only between steps. The zero value has none.
type Circles struct {
	of map[string]*circle
	// overflowed puts all processes in one.
	overflowed bool
	// If they are partial, they lack the messages that were received up to the label began.
	partial bool
	began   int64
}

// BeginAfter is for a judge that takes over from one which kept no circles. Any chain may lead from an event up to the label.
func (all *Circles) BeginAfter(label int64) { all.partial, all.began = true, label }

// circle is a node of a union-find.
type circle struct {
	within *circle
	size   int
}

// mostCircled bounds the names, since a stamp may have any, and those of other shards are never forgotten.
const mostCircled = 1 << 14

func (all *Circles) find(process string) *circle {
	c := all.of[process]
	for c != nil && c.within != nil {
		c = c.within
	}
	return c
}

// Together reports whether two processes are in one circle.
func (all *Circles) Together(a, b string) bool {
	c := all.find(a)
	return all.overflowed || a == b || c != nil && c == all.find(b)
}

// Join makes one circle of those of two processes. The order of the calls does not matter.
func (all *Circles) Join(a, b string) {
	if all.Together(a, b) {
		return
	}
	x, y := all.enter(a), all.enter(b)
	if x.size < y.size {
		x, y = y, x
	}
	y.within, x.size = x, x.size+y.size
	if len(all.of) > mostCircled {
		*all = Circles{overflowed: true}
	}
}

func (all *Circles) enter(process string) *circle {
	if all.of == nil {
		all.of = map[string]*circle{}
	}
	if all.of[process] == nil {
		all.of[process] = &circle{size: 1}
	}
	return all.find(process)
}

// Forget drops a name. The rest of its circle stays together.
func (all *Circles) Forget(process string) { delete(all.of, process) }

// Visit saves or restores them, as each name with the number of its circle.
func (all *Circles) Visit(c *serial.Codec) {
	c.Bools(&all.overflowed, &all.partial)
	serial.Ints(c, &all.began)
	names, numbers, restored := slices.Sorted(maps.Keys(all.of)), map[*circle]int{}, map[int]*circle{}
	serial.Slice(c, &names, func(name *string) {
		own := all.find(*name)
		if numbers[own] == 0 {
			numbers[own] = len(numbers) + 1
		}
		number := numbers[own]
		c.String(name)
		if serial.Ints(c, &number); !c.Reading() {
			return
		}
		if restored[number] == nil {
			restored[number] = all.enter(*name)
		} else {
			all.of[*name] = restored[number]
			restored[number].size++
		}
	})
}

// No incarnation is 0. So a stamp with that can stand for all the chains that lead to a process, of which only the circles can tell.
func anyChainTo(process string) event.Stamp {
	return event.Stamp{Stream: event.Stream{Process: process}, Seq: 1}
}

func isAnyChain(s event.Stream) bool { return s.Incarnation == 0 }

// Tie is what the circles of all judges have said of two processes. Only linked ones are worth a walk past its dates in each judge.
type Tie uint8

const (
	unasked Tie = iota
	apart
	linked
	// dated stands in for any of those, in a walk that must stop at its dates.
	dated
)

// tieEvery is for how long one question about two processes' circles serves their candidates. It costs several times what a walk's does.
const tieEvery = int64(100 * time.Millisecond)

// tieOf asks that in advance, where a walk is likely to come to it. Until the answer it gives the question to wait for, and guesses
// that they are apart, so that the walk's own question is under way too. A pair would otherwise judge one candidate in each round trip.
func (w *Walker) tieOf(e, f *column.Point) (Tie, Need) {
	likely := w.Copied != nil && !e.Clock.Is(clock.Measured) && f.HLC.L-e.Time > 2*w.Epsilon && (w.since == column.Dawn || f.HLC.L-f.Time > 2*w.Epsilon)
	if !likely || w.mayHear(f.Stream.Process, e) {
		return unasked, Need{}
	}
	q := Question{From: anyChainTo(e.Stream.Process), To: anyChainTo(f.Stream.Process), Since: column.Dawn}
	// The names spread the pairs over the answers' keys.
	q.From.Time = f.Label()/tieEvery*tieEvery + int64(clock.NameOf(e.Stream.Process)^clock.NameOf(f.Stream.Process))%tieEvery
	switch g := w.Answers.to(&q); {
	case g == nil:
		w.Raised = append(w.Raised, Leg{Question: q, Stamps: []event.Stamp{q.To}})
	case g.Awaited:
		// The walk's own question names the shard that does not answer, if it needs that.
		return unasked, Need{}
	case g.Missing.Process == "":
		return apart, Need{}
	default:
		return linked, Need{}
	}
	need := w.need(&q, w.reader.Stream(q.To.Stream), q.To.Seq)
	// Whatever is awaited is news.
	need.Asked.Elsewhere, need.Asked.awaited = true, event.Stamp{}
	return apart, need
}

// mayHear reports whether this judge knows of messages that may carry an event to a process. One with no Stream stands for many.
func (w *Walker) mayHear(process string, e *column.Point) bool {
	return e.Stream == nil || w.Circles.partial && e.Label() <= w.Circles.began || w.Circles.Together(e.Stream.Process, process)
}

// giveUp ends a walk that has stopped short in some processes. Where a chain from e may lead to one, the walk lacks that for good.
// Other shards may know of such a chain, if the circle has any of their processes.
func (w *Walker) giveUp(e *column.Point, short []string) {
	var searched []*circle
	for _, process := range short {
		if w.mayHear(process, e) {
			w.lackChainsTo(process)
		} else if c := w.Circles.find(process); !slices.Contains(searched, c) {
			searched = append(searched, c)
		}
	}
	if w.Copied == nil || searched == nil {
		return
	}
	others := slices.Clone(short)
	for process := range w.Circles.of {
		if slices.Contains(searched, w.Circles.find(process)) {
			others = append(others, process)
		}
	}
	w.Stamps += len(w.Circles.of)
	others = slices.DeleteFunc(others, func(process string) bool { return !w.Copied(process) })
	slices.Sort(others)
	for _, process := range slices.Compact(others) {
		w.lackChainsTo(process)
	}
}

func (w *Walker) lackChainsTo(process string) {
	stamp := anyChainTo(process)
	w.lack(lead{stream: w.reader.Stream(stamp.Stream), seq: stamp.Seq}, true)
}
