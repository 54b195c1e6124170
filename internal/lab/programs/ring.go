package programs

import (
	"errors"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/lab"
)

func init() {
	lab.Register("token-ring", func(s lab.Setup) (lab.Program, error) {
		r := ring{s.Towers}
		for tower, neighbours := range s.Neighbours {
			if !slices.Contains(neighbours, r.before(tower)) {
				return nil, errors.New("token-ring needs each tower to be next to the one before it, as in topology: {kind: ring}")
			}
		}
		return r, nil
	})
}

// ring is Dijkstra's K-state token ring. Tower 0 has a token while its count equals its
// predecessor's, and then adds one. Any other has one while they differ, and then copies.
type ring struct{ towers int }

const count = id + 1

// counts is K. A tower acts on a copy of its predecessor's count, which doubles the values that the ring can hold.
func (r ring) counts() int32        { return 2 * int32(r.towers) }
func (r ring) before(tower int) int { return (tower + r.towers - 1) % r.towers }

func (ring) KeepsMoving()     {}
func (ring) Fields() []string { return []string{"id", "count"} }

// Conflict holds where counts differ as no single token makes them.
func (r ring) Conflict() string {
	return fmt.Sprintf("b.id == a.id + 1 && a.count != b.count && a.count != (b.count + 1) %% %d", r.counts())
}

func (r ring) Arbitrary(t *lab.Tower) lab.State {
	return lab.State{id: int32(t.ID), count: t.Rand.Int32N(r.counts())}
}

func hasToken(own, before lab.State) bool { return (own[count] == before[count]) == (own[id] == 0) }

func (r ring) predecessor(t *lab.Tower) lab.State {
	return t.View[slices.Index(t.Neighbours, r.before(t.ID))]
}

func (r ring) Enabled(t *lab.Tower) bool { return hasToken(t.State, r.predecessor(t)) }

func (r ring) Step(t *lab.Tower) lab.State {
	next := r.predecessor(t)[count]
	if t.ID == 0 {
		next = (next + 1) % r.counts()
	}
	return lab.State{id: int32(t.ID), count: next}
}

func (r ring) Legitimate(all []lab.State) bool {
	tokens := 0
	for tower, s := range all {
		if hasToken(s, all[r.before(tower)]) {
			tokens++
		}
	}
	return tokens == 1
}
