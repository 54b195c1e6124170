// Package placement decides which shard holds each process and predicate, and
// which nodes hold each shard. Everything in it is a pure function, so every
// node reaches the same answer.
package placement

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// MaxShards is the most shards that a cluster may have.
const MaxShards = 256

// A plan with splits has splitVersion, so that no program which lacks them misreads it.
const planVersion, splitVersion = 2, 3

// Plan gives every process its home shard, which saves its events. It is made
// with the cluster, and changes only by splits.
type Plan struct {
	Version int `json:"version"`
	Shards  int `json:"shards"`
	// Homes covers the processes of the first rules, and Wide their `all`
	// rules. Any other name is hashed.
	Homes map[string]int `json:"homes,omitempty"`
	Wide  map[string]int `json:"wide,omitempty"`
	// Hubs are the processes of the first rules with far more neighbours than most.
	Hubs map[string]bool `json:"hubs,omitempty"`
	// Splits made the last of the shards, one each.
	Splits []*Split `json:"splits,omitempty"`
}

// NewPlan spreads the rules' processes evenly, and keeps together those that
// share predicates.
func NewPlan(set *rules.Set, shards int) *Plan {
	p := &Plan{Version: planVersion, Shards: shards}
	if shards == 1 {
		return p
	}
	p.Homes, p.Hubs = partitionAroundHubs(set.AllEdges(), shards)
	p.Wide = map[string]int{}
	load := make([]int, shards)
	for _, home := range p.Homes {
		load[home]++
	}
	for _, rule := range set.Rules {
		home := slices.Index(load, slices.Min(load))
		if i := slices.IndexFunc(rule.Processes, p.lists); i >= 0 {
			home = p.Homes[rule.Processes[i]]
		}
		for _, process := range rule.Processes {
			if !p.lists(process) {
				p.Homes[process] = home
				load[home]++
			}
		}
		if rule.Over == rules.All {
			p.Wide[rule.Name] = home
		}
	}
	return p
}

func (p *Plan) lists(process string) bool {
	_, ok := p.Homes[process]
	return ok
}

// Home returns the shard that saves the process's events.
func (p *Plan) Home(process string) int {
	home := p.find(p.Homes, process)
	for i, s := range p.Splits {
		if child := p.founders() + i; s.Parent == home && s.moves(process, child) {
			home = child
		}
	}
	return home
}

// find returns where a name was placed when the cluster was founded.
func (p *Plan) find(listed map[string]int, name string) int {
	if p.founders() == 1 {
		return 0
	}
	if shard, ok := listed[name]; ok {
		return shard
	}
	return int(crc32.ChecksumIEEE([]byte(name)) % uint32(p.founders()))
}

// Marshal returns the plan's stored form.
func (p *Plan) Marshal() []byte {
	b, _ := json.Marshal(p) // Numbers and maps with string keys always encode.
	return b
}

// ParsePlan reads what Marshal wrote.
func ParsePlan(b []byte) (*Plan, error) {
	p := new(Plan)
	if err := json.Unmarshal(b, p); err != nil {
		return nil, fmt.Errorf("placement: %w", err)
	}
	if p.Version < planVersion || p.Version > splitVersion || p.founders() < 1 || p.Shards > MaxShards {
		return nil, fmt.Errorf("placement has version %d and %d shards, which this build cannot use", p.Version, p.Shards)
	}
	return p, nil
}
