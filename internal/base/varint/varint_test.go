package varint

import (
	"math/rand/v2"
	"testing"
)

func TestNumbersOfEveryLengthAreReadBack(t *testing.T) {
	random, numbers := rand.New(rand.NewPCG(1, 2)), make([]uint64, 10_000)
	for i := range numbers {
		numbers[i] = random.Uint64() >> random.IntN(65)
	}
	r := NewReader(AppendUints(nil, numbers...))
	for _, want := range numbers {
		if got := r.Uint(); got != want {
			t.Fatalf("%d was read as %d", want, got)
		}
	}
	if r.Err() != nil || r.Len() > 0 {
		t.Errorf("%d bytes are left, %v", r.Len(), r.Err())
	}
}
