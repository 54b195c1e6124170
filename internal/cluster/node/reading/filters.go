package reading

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

const (
	// A filter that names over longFilter processes is sent to each node once, and not
	// with every request for a page. Any is kept there for keepFilter after its last use, with what it has answered.
	longFilter = 16
	keepFilter = 2 * time.Second
)

// portableFilter is an api.Filter as it is sent to another node.
type portableFilter struct {
	api.Filter
	// Key names it, but an earlier release gives a short one none. Brief says that all else is left out.
	Key   uint64
	Brief bool
}

func portable(filter api.Filter) portableFilter {
	return portableFilter{Filter: filter, Key: rand.Uint64() | 1}
}

// brief returns what to send to a node that has been sent p.
func (p portableFilter) brief() portableFilter {
	if len(p.Processes) <= longFilter {
		return p
	}
	return portableFilter{Key: p.Key, Brief: true}
}

// filters keeps those that were lately used. The zero value is ready.
type filters struct {
	mu    sync.Mutex
	kept  map[uint64]keptFilter
	swept time.Time
}

type keptFilter struct {
	portableFilter
	answers verdictlog.Answers
	used    time.Time
}

// recall returns the whole of a filter, unless it is brief and has been forgotten. It hands over the filter's answers.
func (f *filters) recall(sent portableFilter, now time.Time) (_ keptFilter, known bool) {
	if sent.Key == 0 {
		return keptFilter{portableFilter: sent}, true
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
	kept, found := f.kept[sent.Key]
	if !found && sent.Brief {
		return kept, false
	} else if !found {
		kept.portableFilter = sent
	}
	f.kept[sent.Key] = keptFilter{portableFilter: kept.portableFilter, used: now}
	return kept, true
}

// remember spares the next page asking a filter about every predicate again.
func (f *filters) remember(key uint64, answers verdictlog.Answers) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if kept, found := f.kept[key]; found {
		kept.answers = answers
		f.kept[key] = kept
	}
}
