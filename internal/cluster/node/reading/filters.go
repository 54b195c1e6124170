package reading

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// A filter that names over longFilter processes is sent to each node once, and not
	// with every request for a page. It is kept there for keepFilter after its last use.
	longFilter = 16
	keepFilter = 2 * time.Second
)

// portableFilter is an api.Filter as it is sent to another node.
type portableFilter struct {
	api.Filter
	// Key names a long filter. Brief says that all else is left out.
	Key   uint64
	Brief bool
}

func portable(filter api.Filter) portableFilter {
	p := portableFilter{Filter: filter}
	if len(filter.Processes) > longFilter {
		p.Key = rand.Uint64() | 1
	}
	return p
}

// brief returns what to send to a node that has been sent p.
func (p portableFilter) brief() portableFilter {
	if p.Key == 0 {
		return p
	}
	return portableFilter{Key: p.Key, Brief: true}
}

// filters keeps the long filters that were lately used. The zero value is ready.
type filters struct {
	mu    sync.Mutex
	kept  map[uint64]keptFilter
	swept time.Time
}

type keptFilter struct {
	portableFilter
	used time.Time
}

// recall returns the whole of a filter, unless it is brief and has been forgotten.
func (f *filters) recall(sent portableFilter, now time.Time) (_ portableFilter, known bool) {
	if sent.Key == 0 {
		return sent, true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.kept == nil {
		f.kept = map[uint64]keptFilter{}
	}
	if now.Sub(f.swept) > keepFilter {
		f.swept = now
		maps.DeleteFunc(f.kept, func(_ uint64, k keptFilter) bool { return now.Sub(k.used) > keepFilter })
	}
	if sent.Brief {
		kept, found := f.kept[sent.Key]
		if !found {
			return sent, false
		}
		sent = kept.portableFilter
	}
	f.kept[sent.Key] = keptFilter{sent, now}
	return sent, true
}
