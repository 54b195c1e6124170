package kernel

import (
	"iter"
	"math/bits"
)

// Set holds small numbers. Each word is a chunk, the unit in which workers take them.
type Set []uint32

// ChunkSize is how many numbers a chunk has.
const ChunkSize = 32

// Add reports whether the number is new.
func (s *Set) Add(n int32) bool {
	for int(n/ChunkSize) >= len(*s) {
		*s = append(*s, 0)
	}
	word, bit := &(*s)[n/ChunkSize], uint32(1)<<(n%ChunkSize)
	added := *word&bit == 0
	*word |= bit
	return added
}

// Has reports whether it holds a number.
func (s Set) Has(n int32) bool {
	return int(n/ChunkSize) < len(s) && s[n/ChunkSize]>>(n%ChunkSize)&1 != 0
}

// Remove takes a number out.
func (s Set) Remove(n int32) {
	if int(n/ChunkSize) < len(s) {
		s[n/ChunkSize] &^= 1 << (n % ChunkSize)
	}
}

// Chunks appends those that are not empty.
func (s Set) Chunks(list []int32) []int32 {
	for chunk, word := range s {
		if word != 0 {
			list = append(list, int32(chunk))
		}
	}
	return list
}

// In yields the numbers that a chunk has when it is called.
func (s Set) In(chunk int32) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for word := s[chunk]; word != 0; word &= word - 1 {
			if !yield(chunk*ChunkSize + int32(bits.TrailingZeros32(word))) {
				return
			}
		}
	}
}
