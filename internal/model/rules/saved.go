package rules

import (
	"crypto/sha256"
	"maps"
	"sync"
	"weak"
)

// leastShared is the size from which a source takes long enough to parse that its readers share one result.
const leastShared = 64 << 10

// shelf has the large sets that anything in the program still holds, by their sources.
var shelf = struct {
	sync.Mutex
	sets map[[sha256.Size]byte]*shelved
}{sets: map[[sha256.Size]byte]*shelved{}}

type shelved struct {
	// parsing is held by the reader that finds no set, so that the others wait for its.
	parsing sync.Mutex
	set     weak.Pointer[Set]
	readers int
}

// ParseSaved reads rules that a cluster has already accepted. It takes any
// condition, since an earlier version's limits may have been looser and the node
// must still start. One that has Problems fails each time it is evaluated.
// A large source is not parsed again while its set is in use.
func ParseSaved(src []byte) (*Set, error) {
	if len(src) < leastShared {
		return parse(src, parser{saved: true})
	}
	s := shelvedAt(sha256.Sum256(src))
	defer s.giveBack()
	if set := s.set.Value(); set != nil {
		return set, nil
	}
	set, err := parse(src, parser{saved: true})
	s.set = weak.Make(set)
	return set, err
}

func shelvedAt(key [sha256.Size]byte) *shelved {
	shelf.Lock()
	maps.DeleteFunc(shelf.sets, func(_ [sha256.Size]byte, s *shelved) bool { return s.readers == 0 && s.set.Value() == nil })
	s := shelf.sets[key]
	if s == nil {
		s = &shelved{}
		shelf.sets[key] = s
	}
	s.readers++
	shelf.Unlock()
	s.parsing.Lock()
	return s
}

func (s *shelved) giveBack() {
	s.parsing.Unlock()
	shelf.Lock()
	defer shelf.Unlock()
	s.readers--
}
