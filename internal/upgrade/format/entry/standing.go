package entry

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Standing follows a process's copied history, and says what else its home knows of it.
type Standing struct {
	Process string
	// Contests are the times in which two live processes held the name.
	Contests []event.Range
	// The rest applies only if the copy's next event would be the one named.
	Incarnation, NextSeq uint64
	// Silence is how long it has saved nothing. Left says that it is no longer waited for,
	// and was a member of its groups up to the time Until.
	Silence time.Duration
	Left    bool
	Until   int64
}

// Gathered says that the shard's copies have all that the other shards had saved at some time.
type Gathered struct {
	// By then it had started so many searches over patterns, and saved so many events of their members.
	Searches uint64
	Events   map[string]uint64
}

// Standing adds a process's standing.
func (b *Builder) Standing(s *Standing) {
	b.b = varint.AppendUints(varint.AppendBytes(append(b.b, tagStanding), s.Process), s.Incarnation, s.NextSeq, uint64(s.Silence))
	b.b = varint.AppendUints(varint.AppendInts(append(b.b, varint.Bit(s.Left, 1)), s.Until), uint64(len(s.Contests)))
	for _, c := range s.Contests {
		b.b = varint.AppendInts(b.b, c.Lo, c.Hi)
	}
}

// Gathered adds word that the copies are up to date.
func (b *Builder) Gathered(g Gathered) {
	b.b = varint.AppendUints(append(b.b, tagGathered), g.Searches, uint64(len(g.Events)))
	for process, events := range g.Events {
		b.b = varint.AppendUints(varint.AppendBytes(b.b, process), events)
	}
}

func readGathered(r *varint.Reader) Gathered {
	g := Gathered{r.Uint(), map[string]uint64{}}
	for range r.Count() {
		process := r.Text()
		g.Events[process] = r.Uint()
	}
	return g
}

func readStanding(r *varint.Reader) *Standing {
	s := &Standing{Process: r.Text(), Incarnation: r.Uint(), NextSeq: r.Uint(), Silence: time.Duration(r.Uint()), Left: r.Byte() != 0, Until: r.Int()}
	for range r.Count() {
		s.Contests = append(s.Contests, event.Range{Lo: r.Int(), Hi: r.Int()})
	}
	return s
}

// Loss is a time in which a rule had members that their home has since forgotten, perhaps before they were copied.
type Loss struct {
	Home int
	Rule string
	event.Range
}

// Loss adds word of a loss.
func (b *Builder) Loss(l Loss) { b.b = l.Append(append(b.b, tagLoss)) }

// Append encodes the loss.
func (l Loss) Append(b []byte) []byte {
	return varint.AppendInts(varint.AppendBytes(varint.AppendUints(b, uint64(l.Home)), l.Rule), l.Lo, l.Hi)
}

// ReadLoss reads what Append wrote.
func ReadLoss(r *varint.Reader) Loss {
	return Loss{int(r.Uint()), r.Text(), event.Range{Lo: r.Int(), Hi: r.Int()}}
}
