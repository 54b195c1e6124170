package replica

// Drowsy reports whether the process was paused, and has passed no barrier since. It may
// then be far behind, though it still seems ready.
func (r *Replica) Drowsy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notePause()
	return r.core.barriers.passed.ticket <= r.core.barriers.outdated
}
