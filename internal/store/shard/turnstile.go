package shard

import (
	"sync"
	"time"
)

// turnstile lets dear looks at the machine go one at a time, and leaves it to the log for as long again after each.
// If they all queued for its lock, every entry would wait for the lot. The zero value is ready.
type turnstile struct {
	once  sync.Once
	taken chan struct{}
}

// pass runs look in its turn, which returns how long it has held the machine.
func (t *turnstile) pass(look func() time.Duration) {
	t.once.Do(func() { t.taken = make(chan struct{}, 1) })
	t.taken <- struct{}{}
	var took time.Duration
	defer func() { time.AfterFunc(took, func() { <-t.taken }) }()
	took = look()
}

// lookInTurn is look for one whose cost grows with the number of predicates.
func (m *Machine) lookInTurn(at func()) {
	m.turnstile.pass(func() (took time.Duration) {
		m.look(func() {
			began := time.Now()
			at()
			took = time.Since(began)
		})
		return took
	})
}
