package ferry

import (
	"sync"
	"time"
)

const (
	// Finding what is undecided stalls the shard for a time that grows with its
	// predicates, so the answer is used for lookReuse times as long.
	lookReuse = 100
	// longestReuse bounds that.
	longestReuse = time.Second
)

// progress is the newest look at how far the importing shard has decided.
type progress struct {
	mu sync.Mutex
	Undecided
	horizon int64
	// rules is the version that the shard then had.
	rules   uint64
	expires time.Time
}

// undecided may be a little out of date, which only makes copies start earlier.
func (im *Importer) undecided() Undecided {
	p := &im.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	taken := im.Group.Machine.Rules()
	version := taken.Version
	if began := time.Now(); began.After(p.expires) || version != p.rules {
		from, horizon, sure := im.Group.Machine.Undecided()
		p.Undecided, p.rules = Undecided{from, sure}, version
		p.horizon = horizon
		p.expires = began.Add(min(lookReuse*time.Since(began), longestReuse))
	}
	layout, newest := im.Layout()
	// The patterns of older rules may bring new predicates too.
	return Undecided{p.From, p.Sure && version == newest && !layout.Open() && (version == 1 || p.From > taken.Since)}
}

// Horizon returns the earliest time from which the other shards must keep their events, since any may have relayed a message.
func (im *Importer) Horizon() int64 {
	im.undecided()
	im.progress.mu.Lock()
	defer im.progress.mu.Unlock()
	return im.progress.horizon
}
