package alert

import (
	"encoding/json"
	"log/slog"
	"maps"
	"sync"
)

// keptReports has, by each receiver's key, the troubles that it may take to be firing. The disk
// may be one of them, so no reporter waits for a write.
type keptReports struct {
	mu      sync.Mutex
	byKey   map[string]keptReport
	changed chan struct{}
}

type keptReport struct {
	// Receiver is its kind and host.
	Receiver string
	Episodes []Episode
}

// readReports gives a new URL the episodes of all those on its host that are no longer given.
func readReports(cluster Cluster, receivers []*receiver) *keptReports {
	var old map[string]keptReport
	if text, err := cluster.ReadReports(); err != nil || json.Unmarshal(text, &old) != nil {
		old = nil // The receivers then only miss some resolutions.
	}
	replaced := maps.Clone(old)
	for _, r := range receivers {
		delete(replaced, r.key())
	}
	k := &keptReports{byKey: map[string]keptReport{}, changed: make(chan struct{}, 1)}
	for _, r := range receivers {
		own, known := old[r.key()]
		for _, other := range replaced {
			if !known && other.Receiver == r.name {
				own.Episodes = append(own.Episodes, other.Episodes...)
			}
		}
		k.byKey[r.key()] = keptReport{r.name, own.Episodes}
	}
	return k
}

func (k *keptReports) get(to *receiver) []Episode {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byKey[to.key()].Episodes
}

func (k *keptReports) set(to *receiver, episodes []Episode) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.byKey[to.key()] = keptReport{to.name, episodes}
	select {
	case k.changed <- struct{}{}:
	default:
	}
}

// write saves the newest reports, until changed is closed.
func (k *keptReports) write(cluster Cluster, log *slog.Logger) {
	for range k.changed {
		k.mu.Lock()
		text, err := json.Marshal(k.byKey)
		k.mu.Unlock()
		if err == nil {
			err = cluster.WriteReports(text)
		}
		if err != nil {
			log.Warn("a restart may leave this node's own alerts unresolved", "error", err)
		}
	}
}
