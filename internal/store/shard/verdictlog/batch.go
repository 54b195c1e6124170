package verdictlog

import (
	"fmt"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const batchVersion = 1

// Batch carries verdicts to a node that does not hold their shard. After a
// version byte, each has its ordinal, its record, and its slot if that is new.
// The zero value is empty.
type Batch struct {
	// Unmarked leaves out reportedMark and totalFollows, which the fifth release cannot read.
	Unmarked bool

	b       []byte
	slots   []*slot
	numbers map[*verdict.Predicate]int
	// ordinal and from are the previous verdict's, which the next is coded against.
	ordinal uint64
	from    int64
}

// Add appends a verdict.
func (b *Batch) Add(ordinal uint64, v *verdict.Verdict) {
	if b.numbers == nil {
		b.numbers = map[*verdict.Predicate]int{}
	}
	if b.Unmarked {
		v = unmarked(*v)
	}
	number, known := b.numbers[v.Predicate]
	if known = known && b.slots[number].cites(v.Intervals); !known {
		number = len(b.slots)
		b.slots, b.numbers[v.Predicate] = append(b.slots, newSlot(v)), number
	}
	b.b = appendRecord(varint.AppendUints(b.Bytes(), ordinal-b.ordinal), v, kindOf(v), number, b.slots[number], b.from)
	if !known {
		b.b = b.slots[number].append(b.b)
	}
	b.ordinal, b.from = ordinal, v.From
}

// unmarked claims no more than v does: reported offsets become the declared epsilon, and a sum has its terms but no total.
func unmarked(v verdict.Verdict) *verdict.Verdict {
	if v.Total != 0 {
		place := make(map[string]int, len(v.Processes))
		for i, name := range v.Processes {
			place[name] = i
		}
		v.Intervals = slices.Clone(v.Intervals)
		slices.SortStableFunc(v.Intervals, func(a, b verdict.Interval) int { return place[a.Process] - place[b.Process] })
	}
	v.Reported, v.Total = false, 0
	return &v
}

// Bytes returns the batch so far.
func (b *Batch) Bytes() []byte {
	if len(b.b) == 0 {
		b.b = append(b.b, batchVersion)
	}
	return b.b
}

// ReadBatch passes a batch's verdicts to emit. Each is valid during the call.
func ReadBatch(data []byte, emit func(ordinal uint64, v *verdict.Verdict)) error {
	return new(BatchReader).Read(data, emit)
}

// BatchReader reads batches that mostly spell the same slots. The zero value is ready, and safe for concurrent use.
type BatchReader struct {
	mu sync.Mutex
	// known is by their spelling, and bytes its size.
	known map[string]*slot
	bytes int
}

// mostKnownBytes is about 25,000 pairs.
const mostKnownBytes = 8 << 20

func (b *BatchReader) readSlot(r *varint.Reader) *slot {
	ahead := *r
	skipSlot(&ahead)
	spelling := r.Rest()[:r.Len()-ahead.Len()]
	b.mu.Lock()
	defer b.mu.Unlock()
	if s := b.known[string(spelling)]; s != nil {
		*r = ahead
		return s
	}
	if b.known == nil || b.bytes > mostKnownBytes {
		b.known, b.bytes = map[string]*slot{}, 0
	}
	s := readSlot(r)
	if r.Err() == nil {
		b.known[string(spelling)], b.bytes = s, b.bytes+s.bytes()
	}
	return s
}

// Read is ReadBatch.
func (b *BatchReader) Read(data []byte, emit func(ordinal uint64, v *verdict.Verdict)) error {
	r := varint.NewReader(data)
	if version := r.Byte(); version != batchVersion {
		return fmt.Errorf("the verdict batch has format %d, and this program reads format %d", version, batchVersion)
	}
	var (
		slots         []*slot
		v             verdict.Verdict
		ordinal, from = uint64(0), int64(0)
	)
	for r.Len() > 0 {
		ordinal += r.Uint()
		var rec record
		rec.read(&r)
		if rec.slot == uint64(len(slots)) {
			slots = append(slots, b.readSlot(&r))
		}
		if r.Err() != nil || rec.slot >= uint64(len(slots)) {
			return varint.ErrMalformed
		}
		if err := rec.decode(&v, slots[rec.slot], from); err != nil {
			return err
		}
		from = v.From
		emit(ordinal, &v)
	}
	return nil
}
