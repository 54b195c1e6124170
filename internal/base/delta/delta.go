// Package delta writes some bytes as their difference from others. It suits long runs of bytes with a few changes.
//
// A delta is a series of steps. Each has some new bytes after their length, and then the length and
// offset of a run to copy from the base. All numbers are varints.
package delta

import (
	"bytes"

	"github.com/skewmon/skewmon/internal/base/varint"
)

const (
	// A run is found by searching the base for anchorBytes of it.
	anchorBytes = 32
	// mostSearches bounds the time spent on bytes that have little in common.
	mostSearches = 64
	// AppendEdits does not count a search that succeeds within nearBytes. Beyond fewestSearches, its others read mostScanned bytes at most.
	nearBytes, fewestSearches, mostScanned = 64 << 10, 4, 64 << 20
)

// Append appends the delta that makes target of base.
func Append(b, base, target []byte) []byte { return appendSteps(b, base, target, 0, mostSearches) }

// AppendEdits is Append for a text of many megabytes, with any number of small edits.
func AppendEdits(b, base, target []byte) []byte {
	return appendSteps(b, base, target, nearBytes, min(mostSearches, fewestSearches+mostScanned/(1+len(base))))
}

func appendSteps(b, base, target []byte, near, searches int) []byte {
	// The next run most often lies a little after the last.
	copied, skip := 0, 0
	for searches > 0 && skip+anchorBytes <= len(target) {
		anchor := target[skip : skip+anchorBytes]
		at := bytes.Index(base[copied:min(copied+near, len(base))], anchor)
		switch {
		case at >= 0:
			at += copied
		case near == 0 || skip >= near/anchorBytes:
			if at, searches = indexFrom(base, anchor, copied), searches-1; at < 0 && near > 0 {
				// Few searches must get past a long run that the base lacks.
				skip *= 4
			}
		}
		if at < 0 {
			skip = max(2*skip, anchorBytes)
			continue
		}
		for at > 0 && skip > 0 && base[at-1] == target[skip-1] {
			at, skip = at-1, skip-1
		}
		n := commonPrefix(base[at:], target[skip:])
		b = varint.AppendUints(varint.AppendBytes(b, target[:skip]), uint64(n), uint64(at))
		target, copied, skip = target[skip+n:], at+n, anchorBytes
	}
	if len(target) == 0 {
		return b
	}
	return append(varint.AppendBytes(b, target), 0, 0)
}

// indexFrom searches from an offset on, and then before it.
func indexFrom(base, anchor []byte, from int) int {
	if at := bytes.Index(base[from:], anchor); at >= 0 {
		return from + at
	}
	return bytes.Index(base[:min(from+len(anchor), len(base))], anchor)
}

func commonPrefix(a, b []byte) (n int) {
	const stride = 128
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// Apply appends what a delta makes of base. It reports false if the delta is malformed, or makes more than limit bytes.
func Apply(b, base, delta []byte, limit int) ([]byte, bool) {
	for r := varint.NewReader(delta); r.Len() > 0; {
		added, n, at := r.Bytes(), r.Uint(), r.Uint()
		if r.Err() != nil || at > uint64(len(base)) || n > uint64(len(base))-at || len(added)+int(n) > limit {
			return b, false
		}
		b, limit = append(append(b, added...), base[at:at+n]...), limit-len(added)-int(n)
	}
	return b, true
}
