package spool

import (
	"bufio"
	"errors"
	"hash/crc32"
	"io"
	"strconv"
	"strings"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// reading is one guess at where the present record began.
type reading struct {
	// register is the CRC's, over the bytes from start up to the last four.
	start    uint64
	register uint32
}

func readingFrom(address uint64) reading { return reading{address, ^uint32(address)} }

// take moves on by one byte, after which the file is at an address, and its last four bytes are tail.
// left is the one before those. It reports whether they are the checksum of a record.
func (r *reading) take(address uint64, left byte, tail uint32) bool {
	if address-r.start > sumBytes {
		r.register = castagnoli[byte(r.register)^left] ^ r.register>>8
	}
	return address-r.start >= sumBytes && ^r.register == tail
}

// Sound reports whether the named file's bytes are a run of good records. It is for those that have no
// checksum as a whole. Records do not say how long they are, so each ends where its checksum fits. One in
// four billion bytes does so by chance, and so the reading before the newest is kept up too.
func Sound(name string, contents io.Reader) (bool, error) {
	address, err := strconv.ParseUint(name[strings.LastIndexByte(name, '-')+1:], 16, 64)
	if err != nil {
		return false, err
	}
	in, newest, tail := bufio.NewReaderSize(contents, 1<<20), readingFrom(address), uint32(0)
	for earlier := newest; ; {
		b, err := in.ReadByte()
		if errors.Is(err, io.EOF) {
			return newest.start == address, nil
		} else if err != nil {
			return false, err
		}
		left := byte(tail)
		address, tail = address+1, tail>>8|uint32(b)<<24
		if ends, earlierEnds := newest.take(address, left, tail), earlier.take(address, left, tail); ends || earlierEnds {
			earlier, newest = newest, readingFrom(address)
		}
	}
}
