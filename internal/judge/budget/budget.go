// Package budget shares the judge's work fairly between rules.
//
// Work is counted in fixed units, never in time, so that every replica does the same work
// at the same place in the log. Each rule has its own Account. Work that the account cannot
// pay for waits in its queue, so a costly rule makes only itself late.
//
// A turn is one run of one predicate, and a wave is the turns that run side by side.
package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

const (
	// Unit is about what one unit of work takes.
	Unit = 100 * time.Nanosecond
	// Spare is paid at a step that follows no frames. It is also the most that a rule saves.
	Spare = 32 << 10
	// LeastTurn and longestTurn bound the work of a turn, which goes by how many share the credit.
	LeastTurn, longestTurn = 4, 16 << 10
	// overdraft multiplies the even share of a predicate that frames woke, since most need far less.
	overdraft = 4
	// Time is cut into buckets of 1<<bucketBits ns. Predicates that are behind take one
	// bucket at a time, oldest first, so that they share the chunks that are read back.
	bucketBits = 26
	// A bucket does not wait for one that is over farBuckets earlier, since that may take minutes.
	farBuckets = 128
	// A level holds back levelBuckets from its own on, and lapses after levelSteps that follow no frames.
	// Meanwhile the account saves up to levelSavings, since frames have paid for what waits.
	levelBuckets, levelSteps, levelSavings = 16, 3, 32 * Spare
)

// BucketOf returns the number of the bucket of time that holds a label.
func BucketOf(label int64) int64 { return label >> bucketBits }

// Units returns the work that takes about so long.
func Units(nanoseconds int) int { return 1 + nanoseconds/int(Unit) }

// Account is a rule's credit, and its predicates that wait for more.
type Account struct {
	credit int
	// queue is in order of time, and has not been empty since behindSince.
	queue       []bucket
	behindSince time.Duration
	// level is the first bucket whose events are still arriving, unless levelLasts is 0.
	level      int64
	levelLasts int
	// turns counts its predicates in the wave that is being gathered.
	turns int
}

// bucket lists the slots of queued predicates that have reached the same bucket of time.
type bucket struct {
	number int64
	slots  []int32
}

// Open gives the account its first credit.
func (a *Account) Open(now time.Duration) { a.credit, a.behindSince = Spare, now }

// Credit is the work that the account can pay for. It is negative if turns have overdrawn it.
func (a *Account) Credit() int { return a.credit }

// Deposit adds credit.
func (a *Account) Deposit(work int) { a.credit += work }

// Charge pays for work that was done.
func (a *Account) Charge(work int) { a.credit -= work }

// Cap drops the credit above Spare, so that savings cannot make a later step long.
func (a *Account) Cap() {
	most := Spare
	if a.levelLasts > 0 {
		most = levelSavings
	}
	a.credit = min(a.credit, most)
}

// Await says that a backlog has been saved up to a label, and that more is about to be.
func (a *Account) Await(level int64) { a.level, a.levelLasts = BucketOf(level), levelSteps }

// Idle notes a step that follows no frames.
func (a *Account) Idle() { a.levelLasts = max(a.levelLasts-1, 0) }

// InBacklog reports whether a predicate that has reached a label must take its turn in the queue.
func (a *Account) InBacklog(label int64) bool {
	return a.levelLasts > 0 && BucketOf(label) < a.level+levelBuckets
}

// AtLevel reports whether the queue waits for more of a backlog, and not for credit.
func (a *Account) AtLevel() bool {
	return a.levelLasts > 0 && a.Waiting() && a.level <= a.queue[0].number && a.queue[0].number < a.level+levelBuckets
}

// CaughtUp notes that no work waits.
func (a *Account) CaughtUp(now time.Duration) { a.behindSince = now }

// BehindSince returns when no work last waited.
func (a *Account) BehindSince() time.Duration { return a.behindSince }

// BeginWave starts the count of turns again.
func (a *Account) BeginWave() { a.turns = 0 }

// AddTurn counts one more turn in the wave.
func (a *Account) AddTurn() { a.turns++ }

// Turns returns how many the wave has.
func (a *Account) Turns() int { return a.turns }

// Affords reports whether credit is left for one more turn, if each takes the given work.
func (a *Account) Affords(work int) bool { return a.turns*work < a.credit }

// Share is the work after which a turn in the wave ends. A woken one did not come from the queue.
func (a *Account) Share(woken bool) int {
	share := a.credit / a.turns
	if woken {
		share *= overdraft
	}
	return min(max(share, LeastTurn), longestTurn)
}

// Waiting reports whether any predicate is queued.
func (a *Account) Waiting() bool { return len(a.queue) > 0 }

// Enqueue makes the predicate in a slot, which has reached a label, wait for credit.
func (a *Account) Enqueue(slot int, label int64) {
	number := BucketOf(label)
	i, found := slices.BinarySearchFunc(a.queue, number, func(b bucket, n int64) int { return cmp.Compare(b.number, n) })
	if !found {
		a.queue = slices.Insert(a.queue, i, bucket{number: number})
	}
	a.queue[i].slots = append(a.queue[i].slots, int32(slot))
}

// Dequeue passes the oldest slots to take, for as long as more are wanted.
func (a *Account) Dequeue(wanted func() bool, take func(slot int)) {
	// The groups that are far apart get equal parts, or the oldest would starve the others.
	var fronts []int
	for i, b := range a.queue {
		if i == 0 || b.number-a.queue[i-1].number > farBuckets {
			fronts = append(fronts, i)
		}
	}
	for len(fronts) > 0 && wanted() {
		fronts = slices.DeleteFunc(fronts, func(i int) bool { return len(a.queue[i].slots) == 0 })
		for _, i := range fronts {
			b := &a.queue[i]
			take(int(b.slots[0]))
			b.slots = b.slots[1:]
		}
	}
	a.queue = slices.DeleteFunc(a.queue, func(b bucket) bool { return len(b.slots) == 0 })
}

// WaitAt returns how much older time a predicate that has reached a label would have to let go first.
func (a *Account) WaitAt(label int64) int64 {
	front := BucketOf(label)
	for _, b := range slices.Backward(a.queue) {
		if front-b.number > farBuckets {
			break
		}
		front = min(front, b.number)
	}
	return (BucketOf(label) - front) << bucketBits
}

// Visit saves or restores the account.
func (a *Account) Visit(c *serial.Codec) {
	serial.Ints(c, &a.credit)
	serial.Ints(c, &a.behindSince)
	if c.Since(21) {
		serial.Ints(c, &a.level)
		serial.Ints(c, &a.levelLasts)
	}
	serial.Slice(c, &a.queue, func(b *bucket) {
		serial.Ints(c, &b.number)
		serial.Slice(c, &b.slots, func(slot *int32) { serial.Ints(c, slot) })
	})
}
