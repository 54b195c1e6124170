package shard

import (
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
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

// inspectInTurn is inspect for a look whose cost grows with the number of predicates.
func (m *Machine) inspectInTurn(look func(*detect.Detector)) {
	m.turnstile.pass(func() (took time.Duration) {
		m.inspect(func(d *detect.Detector) {
			began := time.Now()
			look(d)
			took = time.Since(began)
		})
		return took
	})
}
