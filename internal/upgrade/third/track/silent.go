package track

import "time"

// SilentFor says that the process has saved nothing for at least the given time, in its own shard.
func (t *Track) SilentFor(silence time.Duration) { t.heard = min(t.heard, t.store.now-silence) }
