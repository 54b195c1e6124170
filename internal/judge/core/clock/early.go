package clock

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A drag says that some clock is ahead of this one, but not whose. Only a stamp's own reading names it.

// Name stands for a process. It is never zero.
type Name = uint32

// NameOf returns that of a process.
func NameOf(process string) Name {
	h := fnv.New32a()
	h.Write([]byte(process))
	return max(h.Sum32(), 1)
}

// bitOf stands for a process in a set of one word.
func bitOf(process string) uint64 { return 1 << (NameOf(process) % 64) }

// heardEarly reports whether a message from the other's process has come over epsilon before it was sent: lately, unless it Claims.
// While the list of names is full, anyone may have been pushed out of it.
func (c *Clock) heardEarly(other *Clock, epsilon int64) bool {
	if c.Is(Led) {
		return c.Leads.Of(other.Name) > max(epsilon+c.Offset.Lo, 1)
	}
	return c.Early[len(c.Early)-1] != 0 || other.Name != 0 && slices.Contains(c.Early[:], other.Name)
}

// noteEarly remembers the sender of such a message. If there is no room, the one that was heard the longest ago gives way.
func (f *Follower) noteEarly(sender Name, label int64) {
	i := slices.IndexFunc(f.Early[:], func(e event.EarlySender) bool { return e.Name == sender })
	if i < 0 {
		i = len(f.Early) - 1
	}
	copy(f.Early[1:i+1], f.Early[:i])
	f.Early[0] = event.EarlySender{Name: sender, Until: label + memory}
}

// nameEarly gives a clock the senders that are recent at a label, and forgets the rest.
func (f *Follower) nameEarly(label int64, c *Clock) {
	for i := 0; i < len(f.Early) && f.Early[i].Name != 0; i++ {
		if f.Early[i].Until <= label {
			clear(f.Early[i:])
			break
		}
		c.Early[i] = f.Early[i].Name
	}
	// The order of their messages must not make another clock.
	slices.SortFunc(c.Early[:], func(a, b Name) int { return cmp.Compare(b, a) })
}
