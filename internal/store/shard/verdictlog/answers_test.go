package verdictlog

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// counting is a filter of one predicate, which counts how often it is asked.
type counting struct {
	id    uint32
	asked int
}

func (*counting) Kind(verdict.Status, bool, verdict.Likelihood) bool { return true }

func (c *counting) Predicate(p *verdict.Predicate) bool {
	c.asked++
	return p.ID == c.id
}

func TestAReaderRecallsAnswersOnlyWhileTheSlotsAreTheSame(t *testing.T) {
	all, filter := predicates(2), &counting{}
	filter.id = all[0].ID
	// In each case slot 0 has come to be the other predicate's.
	for name, change := range map[string]func(*Log) *Log{
		"expiry": func(l *Log) *Log {
			l.Expire(l.Mark())
			return l
		},
		"repair": func(l *Log) *Log {
			l.Close()
			open(t, l, vfs.NewMem(1), nil, nil)
			return l
		},
		"another log": func(*Log) *Log {
			l := new(Log)
			open(t, l, vfs.NewMem(1), nil, nil)
			return l
		},
	} {
		var answers Answers
		l := &Log{Recycles: true}
		open(t, l, vfs.NewMem(1), nil, nil)
		page := func(of *verdict.Predicate) (got int) {
			_, after := l.Bounds()
			l.Append(&verdict.Verdict{Predicate: of, From: 1, To: 2})
			l.Publish()
			r := l.NewReader(after, filter, nil)
			r.Recall(answers)
			if _, err := r.Read(func(*verdict.Verdict) { got++ }); err != nil {
				t.Fatal(err)
			}
			r.Close()
			answers = r.Answers()
			return got
		}
		filter.asked = 0
		if got := page(all[1]) + page(all[1]); got != 0 || filter.asked != 1 {
			t.Errorf("%d unwanted verdicts were read, and the filter was asked %d times", got, filter.asked)
		}
		if l = change(l); page(all[0]) != 1 {
			t.Errorf("%s: a wanted verdict was passed over", name)
		}
	}
}

func TestBatchesShareTheSlotsThatTheySpellAlike(t *testing.T) {
	var batches BatchReader
	list, seen := generate(12_000), map[*verdict.Predicate]bool{}
	for range 3 {
		n, known := 0, len(seen)
		err := batches.Read(batchOf(list), func(_ uint64, v *verdict.Verdict) {
			if seen[v.Predicate] = true; !same(*v, list[n]) {
				t.Fatalf("verdict %d came as %+v", n, v)
			}
			n++
		})
		if err != nil || n != len(list) || known > 0 && len(seen) > known {
			t.Fatalf("%d verdicts of %d predicates after %d, %v", n, len(seen), known, err)
		}
	}
}

func TestVerdictsThatAreNotReleasedStayInMemory(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	list := generate(1000)
	appendAll(&l, list, 1000)
	l.Release(1)
	for l.open.first < 1000*tailBlocks*4 {
		appendAll(&l, list, 1000)
	}
	if l.tail[0].first != 1 || len(l.tail) <= tailBlocks+1 {
		t.Fatalf("%d blocks are in memory, from verdict %d", len(l.tail), l.tail[0].first)
	}
	l.Release(l.head.ordinal)
	l.Append(&list[0])
	if l.Mark(); len(l.tail) > tailBlocks+2 {
		t.Errorf("%d blocks stay once they are released", len(l.tail))
	}
}

// A record is read with the bytes that follow it in view, and must take none of them for its own.
func TestARecordThatIsCutShortIsMalformedWhateverFollows(t *testing.T) {
	for _, v := range generate(300) {
		s, decoded := newSlot(&v), verdict.Verdict{}
		data := appendRecord(nil, &v, kindOf(&v), 300, s, v.From-1e6)
		var whole record
		whole.read(new(varint.NewReader(append(data, data...))))
		for size := range whole.size + 1 {
			alone, followed := whole, whole
			alone.rest, alone.size, followed.size = whole.rest[:size], size, size
			errAlone, err := alone.decode(new(verdict.Verdict), s, v.From-1e6), followed.decode(&decoded, s, v.From-1e6)
			if (err == nil) != (errAlone == nil) || size == whole.size && (err != nil || !same(decoded, v)) {
				t.Fatalf("%d of %d bytes gave %v, and %v alone: %+v", size, whole.size, err, errAlone, decoded)
			}
		}
	}
}
