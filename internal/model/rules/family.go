package rules

import "iter"

// Under a distance beside an equality, a class is the hash of the equal fields plus a band. But an int cannot be
// subtracted from a double, nor either from text, and such a pair must be evaluated to give its error. So each of
// the three has a Family of classes, and two families meet wherever their classes may be of the same key.

// Family is a range of classes that wraps round. Every other rule has only the first.
type Family uint8

const (
	// These have a number of the bound's type, one of the other type, and none that can be banded.
	likeBound Family = iota
	unlikeBound
	unbanded
	// Families is how many there are.
	Families
)

// Each size divides the one before.
var familyRanges = [Families]struct{ first, size int }{{firstHash, hashes}, {firstHash + hashes, hashes / 2}, {firstHash + hashes*3/2, hashes / 4}}

// keySpread is how far a band can take a class from that of its key.
const keySpread = 128

// Family returns that of the class. Never and Wild are in the first.
func (c Class) Family() Family {
	switch {
	case int(c) < familyRanges[unlikeBound].first:
		return likeBound
	case int(c) < familyRanges[unbanded].first:
		return unlikeBound
	}
	return unbanded
}

func (f Family) class(hash int) Class {
	return Class(familyRanges[f].first + hash&(familyRanges[f].size-1))
}

// Aside returns the class that lies n from a hashed one.
func (c Class) Aside(n int) Class { return c.Family().class(int(c) - firstHash + n) }

// Among returns the classes of a family that a hashed one meets. In a larger family, they lie in several places.
func (c Class) Among(f Family, reach Class) iter.Seq[Class] {
	return func(yield func(Class) bool) {
		within := int(reachBetween(c.Family(), f, reach))
		for turn := 0; turn < familyRanges[f].size; turn += familyRanges[c.Family()].size {
			for aside := -within; aside <= within; aside++ {
				if !yield(f.class(int(c) - firstHash + turn + aside)) {
					return
				}
			}
		}
	}
}

func reachBetween(a, b Family, reach Class) Class {
	if a == b {
		return reach
	}
	return 2 * keySpread
}

// Meet reports whether states of two classes may match, under a matcher's Reach.
func Meet(x, y, reach Class) bool {
	if min(x, y) < firstHash {
		return x == Wild || y == Wild
	}
	a, b := x.Family(), y.Family()
	within := reachBetween(a, b, reach)
	return (x-y+within)&Class(familyRanges[max(a, b)].size-1) <= 2*within
}

// bandedClass folds the bands back and forth over the key's spread, which keeps neighbours together.
func bandedClass(f Family, ofKeys Class, band int64) Class {
	// Small whole numbers are their own hashes, and this odd stride sets them far apart.
	const stride = 20_251
	folded := int(band & (4*keySpread - 1))
	return f.class(int(ofKeys)*stride + min(folded, 4*keySpread-folded) - keySpread)
}
