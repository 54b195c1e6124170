package verify

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Fault is one thing done to the cluster or its clients, and then undone.
type Fault struct {
	Kind string `json:"kind"`
	// Node is the node that it hits, unless Leader picks the one that leads most.
	Node   int  `json:"node"`
	Leader bool `json:"leader,omitempty"`
	// Process is the tower that it hits; HTTP senders are numbered after the towers.
	Process int `json:"process"`
	// By is the size of a delay or a clock's step. For a drift it is what the
	// clock gains in a second.
	By   api.Duration `json:"by,omitempty"`
	Hold api.Duration `json:"hold"`
}

// Episode is a set of faults that begin together. The next episode begins once
// the cluster has recovered and Rest has passed.
type Episode struct {
	Rest   api.Duration `json:"rest"`
	Faults []Fault      `json:"faults"`
}

// target is what a kind of fault acts on. An episode has at most one fault for each.
type target uint8

const (
	onNodes target = iota
	onTower
	onSenders
	onSubscriber
	onGroup
	onRules
)

// kind describes one kind of fault.
type kind struct {
	target target
	inject func(*injection) (effect string, err error)
	// sizes are the values that By is drawn from.
	sizes []time.Duration
	// threeNodes says that it assumes that every node holds every shard.
	threeNodes bool
	// spareNode says that it needs a node that the cluster can do without.
	spareNode bool
	// upgrades says that it cannot be undone, so a run has it once.
	upgrades bool
}

func signed(sizes ...time.Duration) []time.Duration {
	for _, size := range sizes {
		sizes = append(sizes, -size)
	}
	return sizes
}

const ms = time.Millisecond

var kinds = map[string]kind{
	"kill":                 {inject: (*injection).kill},
	"restart":              {inject: (*injection).restart},
	"freeze":               {inject: (*injection).freeze},
	"isolate":              {inject: (*injection).isolate},
	"deafen":               {inject: (*injection).deafen},
	"mute":                 {inject: (*injection).mute},
	"cut-link":             {inject: (*injection).cutLink},
	"split-all":            {inject: (*injection).splitAll},
	"split-shards":         {inject: (*injection).splitShards, spareNode: true},
	"delay":                {inject: (*injection).delay, sizes: []time.Duration{5 * ms, 20 * ms, 80 * ms}},
	"slow-disk":            {inject: (*injection).slowDisk, sizes: []time.Duration{20 * ms, 200 * ms, time.Second}},
	"full-disk":            {inject: (*injection).fullDisk},
	"two-full-disks":       {inject: (*injection).twoFullDisks, threeNodes: true},
	"power-loss":           {inject: (*injection).powerLoss},
	"blackout":             {inject: (*injection).blackout},
	"wipe":                 {inject: (*injection).wipe},
	"old-disk":             {inject: (*injection).oldDisk},
	"corrupt-disk":         {inject: (*injection).corruptDisk},
	"wipe-while-lag":       {inject: (*injection).wipeWhileLagging, threeNodes: true},
	"old-while-lag":        {inject: (*injection).oldWhileLagging, threeNodes: true},
	"power-while-lag":      {inject: (*injection).powerLossWhileLagging, threeNodes: true},
	"monitor-clock":        {inject: (*injection).monitorClock, sizes: signed(time.Second, 8*time.Hour)},
	"overload":             {inject: (*injection).overload},
	"move-shards":          {inject: (*injection).moveShards, spareNode: true},
	"kill-while-moving":    {inject: (*injection).killWhileMoving, spareNode: true},
	growKind:               {inject: (*injection).grow, spareNode: true},
	upgradeKind:            {inject: (*injection).upgrade, upgrades: true},
	"kill-while-upgrading": {inject: (*injection).killWhileUpgrading, upgrades: true},
	"upgrade-all-at-once":  {inject: (*injection).upgradeAllAtOnce, upgrades: true},
	"pause":                {target: onTower, inject: (*injection).pause},
	"cut-off":              {target: onTower, inject: (*injection).cutOff},
	"sender-crash":         {target: onTower, inject: (*injection).senderCrash},
	"clock-step":           {target: onTower, inject: (*injection).clockStep, sizes: signed(6*ms, 12*ms, 65*ms, time.Second, 8*time.Hour)},
	"clock-drift":          {target: onTower, inject: (*injection).clockDrift, sizes: signed(900*time.Microsecond, 5*ms, 10*ms)},
	"clock-freeze":         {target: onTower, inject: (*injection).clockFreeze},
	"stale-wake":           {target: onTower, inject: (*injection).staleWake},
	"one-channel":          {target: onTower, inject: (*injection).oneChannel},
	"lose-acks":            {target: onSenders, inject: (*injection).loseAcks},
	"slow-senders":         {target: onSenders, inject: (*injection).slowSenders, sizes: []time.Duration{3 * ms, 50 * ms}},
	deadMemberKind:         {target: onGroup, inject: (*injection).deadMember},
	"change-rules":         {target: onRules, inject: (*injection).changeRules, sizes: []time.Duration{0, 0, time.Second}},
	"stall-subscriber":     {target: onSubscriber, inject: (*injection).stallSubscriber},
	"move-subscriber":      {target: onSubscriber, inject: (*injection).moveSubscriber},
}

// Kinds lists the names of the faults.
func Kinds() []string { return slices.Sorted(maps.Keys(kinds)) }

// usable says why the configuration cannot have a kind of fault, if it cannot.
func (c *Config) usable(name string) error {
	switch k, known := kinds[name]; {
	case !known:
		return fmt.Errorf("there is no fault %q; the faults are %s", name, strings.Join(Kinds(), ", "))
	case k.target == onNodes && len(c.Cluster) > 0:
		return fmt.Errorf("the fault %q needs nodes that this command started", name)
	case name == growKind && !c.grows():
		return fmt.Errorf("the fault %q needs fewer founders than nodes", name)
	case k.upgrades && c.UpgradeTo == "":
		return fmt.Errorf("the fault %q needs a program to upgrade to", name)
	case k.threeNodes && c.Nodes != 3:
		return fmt.Errorf("the fault %q needs a cluster of three nodes", name)
	case k.spareNode && c.Nodes == 3:
		return fmt.Errorf("the fault %q needs more than three nodes", name)
	}
	return nil
}

func (c *Config) grows() bool { return c.Founders > 0 && c.Founders < c.Nodes }

// schedules reports whether any episode has a fault of the kind.
func (c *Config) schedules(name string) bool {
	return slices.ContainsFunc(c.Schedule, func(e Episode) bool {
		return slices.ContainsFunc(e.Faults, func(f Fault) bool { return f.Kind == name })
	})
}

func (e Episode) upgrades() bool {
	return slices.ContainsFunc(e.Faults, func(f Fault) bool { return kinds[f.Kind].upgrades })
}

// deck deals kinds in a shuffled order, and shuffles again when it runs out, so
// that even a short run has as many different ones as it can.
type deck struct{ all, left []string }

func (d *deck) deal(random *rand.Rand) string {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
		random.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
	}
	name := d.left[0]
	d.left = d.left[1:]
	return name
}

// plan draws more episodes than the run can have time for. It depends only on
// the configuration.
func (c *Config) plan() []Episode {
	var main, extra deck
	names := c.Kinds
	if len(names) == 0 {
		names = slices.DeleteFunc(Kinds(), func(name string) bool { return c.usable(name) != nil })
	}
	for _, name := range names {
		if name == growKind || kinds[name].upgrades {
			continue
		}
		if main.all = append(main.all, name); kinds[name].target != onNodes {
			extra.all = append(extra.all, name)
		}
	}
	random := rand.New(rand.NewPCG(c.Seed, 6))
	var episodes []Episode
	if c.grows() {
		episodes = append(episodes, Episode{Rest: api.Duration(3 * time.Second), Faults: []Fault{{Kind: growKind}}})
	}
	if c.UpgradeTo != "" {
		upgrade := upgradeKind
		if i := slices.IndexFunc(c.Kinds, func(name string) bool { return kinds[name].upgrades }); i >= 0 {
			upgrade = c.Kinds[i]
		}
		episodes = append(episodes, Episode{Rest: api.Duration(time.Duration(3+random.IntN(12)) * time.Second), Faults: []Fault{c.draw(random, upgrade)}})
	}
	for spent := time.Duration(0); spent < c.Duration && len(main.all) > 0; {
		e := Episode{Rest: api.Duration(time.Duration(500+random.IntN(1500)) * ms), Faults: []Fault{c.draw(random, main.deal(random))}}
		for len(extra.all) > 0 && random.IntN(2) == 0 {
			name := extra.deal(random)
			if slices.ContainsFunc(e.Faults, func(f Fault) bool { return kinds[f.Kind].target == kinds[name].target }) {
				break
			}
			e.Faults = append(e.Faults, c.draw(random, name))
		}
		episodes, spent = append(episodes, e), spent+time.Duration(e.Rest+e.Faults[0].Hold)
	}
	return episodes
}

func (c *Config) draw(random *rand.Rand, name string) Fault {
	f := Fault{Kind: name, Node: random.IntN(c.Nodes), Leader: random.IntN(2) == 0, Process: random.IntN(c.Towers)}
	f.Hold = api.Duration(time.Duration(500+random.IntN(3500)) * ms)
	if sizes := kinds[name].sizes; len(sizes) > 0 {
		f.By = api.Duration(sizes[random.IntN(len(sizes))])
	}
	switch {
	case name == "sender-crash" && random.IntN(2) == 0:
		f.Process = c.Towers + random.IntN(httpSenders)
	case name == "cut-off" && random.IntN(2) == 0:
		// Long enough for the waits for it as a relay to run out.
		f.Hold += api.Duration(6 * time.Second)
	}
	return f
}

// ReadSchedule returns the episodes of a run's schedule.json.
func ReadSchedule(path string) ([]Episode, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var saved Config
	if err := json.Unmarshal(text, &saved); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if saved.Schedule == nil {
		return nil, fmt.Errorf(`%s has no "schedule"`, path)
	}
	return saved.Schedule, nil
}
