package track

import (
	"testing"
	"time"
)

func TestSparesOutlastTheTimeBetweenChunksAndThenGo(t *testing.T) {
	t.Parallel()
	s, made := NewStore(&MemoryHistory{}, time.Millisecond), 0
	const size = 1
	chunks := make([]*Chunk, 2*spareRoom[size])
	for range 12 {
		for i := range chunks {
			chunks[i] = s.takeSpare(size)
			if chunks[i] == nil {
				chunks[i], made = &Chunk{Points: make([]Point, 0, fewEvents)}, made+1
			}
		}
		s.Tick(100 * time.Millisecond)
		for _, c := range chunks {
			s.recycle(c)
		}
		s.Tick(170 * time.Millisecond)
	}
	if made != len(chunks) {
		t.Errorf("%d chunks were made for %d processes", made, len(chunks))
	}
	s.Tick(spareTime)
	s.Tick(spareTime)
	if left := len(s.spare[size]); left != spareRoom[size] || s.spared[size] != left {
		t.Errorf("%d spares are left, which weigh %d", left, s.spared[size])
	}
}
