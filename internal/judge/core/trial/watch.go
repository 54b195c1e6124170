package trial

import "github.com/skewmon/skewmon/internal/judge/core/cause"

// Lack is what one walk of a trial waits for. If it Proves, that can refute nothing.
type Lack struct {
	cause.Need
	Proves bool
}

// Watch has it note what each walk waits for, since a result names only one thing.
func (j *Judge) Watch() { j.watched, j.watches = j.watched[:0], true }

// Note takes that of a walk, which may be one that is remembered.
func (j *Judge) Note(l Lack) {
	if j.watches && !l.Met() {
		j.watched = append(j.watched, l)
	}
}

// Watched ends the watch. The list is valid until the next.
func (j *Judge) Watched() []Lack {
	j.watches = false
	return j.watched
}
