package programs

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/lab"
)

func init() {
	lab.Register("channels", func(s lab.Setup) (lab.Program, error) {
		count := s.Option("channels", s.MaxDegree+1)
		if count < 2 || count > 1<<20 {
			return nil, fmt.Errorf("channels is %d, but must be from 2 to %d", count, 1<<20)
		}
		return channels{int32(count)}, nil
	})
}

// channels gives neighbours different channels. A tower that shares one moves
// to a random free one: taking the lowest would let two towers that move
// together collide for ever.
type channels struct{ count int32 }

func (channels) Fields() []string { return []string{"channel"} }
func (channels) Conflict() string { return "a.channel == b.channel" }

func (c channels) Arbitrary(t *lab.Tower) lab.State { return lab.State{t.Rand.Int32N(c.count)} }
func (channels) Enabled(t *lab.Tower) bool          { return slices.Contains(t.View, t.State) }
func (c channels) Step(t *lab.Tower) lab.State      { return c.Hop(t) }

// Hop takes a channel that neither the tower nor a neighbour seems to have. It
// stays where it is if there is none.
func (c channels) Hop(t *lab.Tower) lab.State {
	taken := append(make([]int32, 0, 16), t.State[0])
	for _, s := range t.View {
		taken = append(taken, s[0])
	}
	slices.Sort(taken)
	taken = slices.Compact(taken)
	free := c.count - int32(len(taken))
	if free <= 0 {
		return t.State
	}
	channel := t.Rand.Int32N(free)
	for _, used := range taken {
		if used <= channel {
			channel++
		}
	}
	return lab.State{channel}
}
