package truetime

import (
	"fmt"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Times are in milliseconds. Each actor has a slot of its own in a beat, and the last slot is for changes of the rules.
const (
	actorSlot    = 28
	amendedBeats = 110
	amendedFor   = 1510
)

var (
	actorNames    = []string{"a1", "a2", "a3", "b1", "b2", "c1"}
	actorPatterns = []string{"a*", "b*", "*1", "*", "?[12]"}
)

// A form is a kind of rule.
type form int

const (
	anyPair form = iota
	twoGroups
	neighbours
	everyMember
	twoMembers
	heavyMembers
	forms
)

// Amended is a story whose rule has its members changed several times, and now and then its wording.
type Amended struct {
	*rand.Rand
	Seed     uint64
	Verdicts []*verdict.Verdict
	// Shards is how many judges share the rule. Large has them treat every group as a large one.
	Shards int
	Large  bool

	form     form
	lasts    int64
	expires  bool
	actors   []*member
	editions []edition
}

type member struct {
	name string
	// runs each end with a `last`. In a stall it keeps its events, and it sends them afterwards.
	runs    []beats
	stall   beats
	channel [amendedBeats + 1]int64
	// changes has the beats at which it gives a state.
	changes [amendedBeats + 1]bool
}

// edition is one version of the rule.
type edition struct {
	// It applies from a time, and is announced so many beats before.
	from   int64
	notice int
	// wording counts the changes of its condition so far, none of which changes the meaning.
	wording int
	// a and b have names and patterns. Only two groups have b.
	a, b []string
	// edges has the separation of each two actors, or 0. They are listed in the order of a permutation.
	edges [6][6]int64
	order []int
	sized bool
}

// AmendedPlays is Plays for stories whose rules change.
func AmendedPlays(count uint64, seeds ...uint64) iter.Seq[*Amended] {
	return stories(count, seeds, DrawAmended)
}

// DrawAmended makes up a story.
func DrawAmended(seed uint64) *Amended {
	p := &Amended{Seed: seed, Rand: rand.New(rand.NewPCG(seed, 11)), form: form(seed % uint64(forms)), lasts: int64(seed/uint64(forms)%2) * amendedFor}
	p.Shards, p.Large, p.expires = 1+2*p.IntN(2), p.IntN(3) == 0, p.IntN(3) == 0
	for _, name := range actorNames {
		p.actors = append(p.actors, p.drawActor(name))
	}
	p.editions = []edition{p.drawEdition(edition{})}
	for beat := 8 + p.IntN(30); beat < amendedBeats-10; beat += 1 + p.IntN(35) {
		next := p.drawEdition(p.editions[len(p.editions)-1])
		next.from, next.notice = int64(beat*playBeat+len(actorNames)*actorSlot), p.IntN(2)
		if p.IntN(6) == 0 {
			next.wording++
		}
		p.editions = append(p.editions, next)
	}
	return p
}

func (p *Amended) drawActor(name string) *member {
	life := beats{0, amendedBeats}
	if p.IntN(4) == 0 {
		life.first = p.IntN(50)
	}
	if p.IntN(5) == 0 {
		life.last = 70 + p.IntN(30)
	}
	a := &member{name: name, runs: []beats{life}, stall: beats{-1, -1}}
	switch stop := life.first + 5 + p.IntN(10); p.IntN(6) {
	case 0:
		a.runs = []beats{{life.first, stop}, {min(stop+1+p.IntN(20), life.last-2), life.last}}
	case 1, 2:
		// Some stalls outlast the judge's patience. Nothing would tell of a run that has yet to report.
		a.stall.first = life.first + 1 + p.IntN(60)
		a.stall.last = a.stall.first + p.IntN(45)
	}
	draw := func() int64 {
		if p.form == everyMember {
			return min(p.Int64N(8), 1)
		}
		return p.Int64N(3) * (1 + p.Int64N(2))
	}
	channel := draw()
	for beat := range a.channel {
		if a.changes[beat] = p.IntN(20) == 0; a.changes[beat] {
			channel = draw()
		}
		a.channel[beat] = channel
	}
	return a
}

func (p *Amended) drawEdition(last edition) edition {
	next := last
	next.order, next.sized = p.Perm(len(actorNames)), p.IntN(2) == 0
	if last.a == nil || p.IntN(2) == 0 {
		next.b = p.drawGroup(last.b)
	}
	next.a = p.drawGroup(last.a)
	for i := range next.edges {
		for k := range i {
			if last.a == nil || p.IntN(6) == 0 {
				next.edges[i][k] = max(p.Int64N(7)-3, 0)
			}
		}
	}
	next.edges[1][0] = max(next.edges[1][0], 1)
	return next
}

// drawGroup keeps most of the names and patterns of the last one, in any order.
func (p *Amended) drawGroup(last []string) []string {
	group := slices.DeleteFunc(slices.Clone(last), func(string) bool { return p.IntN(3) == 0 })
	for added := false; len(group) < 2 || !added && len(group) < 4; added = true {
		more := actorNames[p.IntN(len(actorNames))]
		if p.IntN(4) == 0 {
			more = actorPatterns[p.IntN(len(actorPatterns))]
		}
		if !slices.Contains(group, more) {
			group = append(group, more)
		}
	}
	p.Shuffle(len(group), func(i, k int) { group[i], group[k] = group[k], group[i] })
	return group
}

func isPattern(name string) bool { return strings.ContainsAny(name, "*?") }

func includes(group []string, name string) bool {
	return slices.ContainsFunc(group, func(pattern string) bool { matched, _ := path.Match(pattern, name); return matched })
}

// size is how many actors the group names, or 0 if the edition does not say.
func (e *edition) size() (size int) {
	for _, name := range actorNames {
		if e.sized && slices.ContainsFunc(e.a, isPattern) && includes(e.a, name) {
			size++
		}
	}
	return size
}

func (p *Amended) rules(e *edition) string {
	list := func(group []string) string { return "['" + strings.Join(group, "', '") + "']" }
	var topology []string
	for _, i := range e.order {
		for _, k := range e.order[:slices.Index(e.order, i)] {
			if separation := e.edges[max(i, k)][min(i, k)]; separation > 0 {
				topology = append(topology, fmt.Sprintf("[%s, %s, {separation: %d}]", actorNames[i], actorNames[k], separation))
			}
		}
	}
	group := "over: all, processes: " + list(e.a)
	if size := e.size(); size > 1 {
		group += fmt.Sprint(", size: ", size)
	}
	rule := [forms]string{
		anyPair:      "over: pairs, processes: " + list(e.a) + ", when: a.ch == b.ch",
		twoGroups:    "over: pairs, a: " + list(e.a) + ", b: " + list(e.b) + ", when: a.ch > b.ch",
		neighbours:   "over: neighbours, when: math.abs(a.ch - b.ch) < edge.separation",
		everyMember:  group + ", when: p.ch > 0",
		twoMembers:   group + ", at_least: 2, when: p.ch > 0",
		heavyMembers: group + ", sum: p.ch, above: 3, when: p.ch > 0",
	}[p.form] + strings.Repeat(" && true", e.wording)
	if p.lasts > 0 {
		rule += fmt.Sprintf(", for: %dms", p.lasts)
	}
	return fmt.Sprintf("epsilon: 5ms\ntopology: [%s]\nrules: [{name: r, %s}]", strings.Join(topology, ", "), rule)
}

// ownership gives each pair to one of the judges by its members' places, and a rule over all to the first.
func (p *Amended) ownership(shard int) core.Ownership {
	if p.Shards == 1 {
		return core.Ownership{}
	}
	place := func(process string) int32 {
		h := fnv.New32a()
		h.Write([]byte(process))
		return int32(h.Sum32() % uint32(p.Shards))
	}
	return core.Ownership{Shard: shard, Place: place, Places: p.Shards, Owns: func(_ string, processes []string) bool {
		sum := 0
		for _, process := range processes {
			sum += int(place(process))
		}
		return sum%p.Shards == shard
	}}
}

// Perform gives the story to the judges. Each is now and then restored from a checkpoint.
func (p *Amended) Perform(tb testing.TB) *Amended {
	tb.Helper()
	for shard := range p.Shards {
		config := core.Config{PageEvents: 16, Ownership: p.ownership(shard)}
		if p.Large {
			config.LargeGroup = 1
		}
		p.performOn(newShard(tb, p.rules(&p.editions[0]), &Core{Config: config, Restores: true}))
	}
	return p
}

func (p *Amended) performOn(j *shard) {
	s, sent, restores := &stage{Events: map[string][]*event.Event{}}, map[string]int{}, rand.New(rand.NewPCG(p.Seed, 12))
	for beat := range amendedBeats + 100 {
		for i := 1; i < len(p.editions); i++ {
			if e := &p.editions[i]; int(e.from/playBeat)-e.notice == beat {
				if from := t0 + e.from*ms; j.SetRules(p.rules(e), from) != from {
					j.Fatalf("seed %d: a change was put off", p.Seed)
				}
			}
		}
		for i, a := range p.actors {
			a.act(s, beat, int64(beat*playBeat+i*actorSlot))
			for ; sent[a.name] < len(s.Events[a.name]) && !a.stall.has(beat); sent[a.name]++ {
				j.save(s.Events[a.name][sent[a.name]])
			}
			// A shard lengthens the gap of one that has ended for as long as some predicate waits for it.
			if at := j.Position(a.name); beat > a.runs[len(a.runs)-1].last+30 && at.Ended && at.Awaited {
				j.Seal(a.name, t0+int64(beat-25)*playBeat*ms)
			}
		}
		j.Heard(j.Survey(core.Query{Terms: true}).Terms)
		p.Verdicts = append(p.Verdicts, j.settle()...)
		j.tick(playBeat * time.Millisecond)
		p.Verdicts = append(p.Verdicts, j.settle()...)
		if restores.IntN(8) == 0 {
			j.restore()
		}
		if p.expires && beat%5 == 0 {
			// Nobody is so late that its history has gone.
			j.expire(10 * time.Second)
		}
	}
}

func (a *member) act(s *stage, beat int, at int64) {
	i := slices.IndexFunc(a.runs, func(run beats) bool { return run.has(beat) })
	switch {
	case i < 0:
	case beat == a.runs[i].last:
		s.next(a.name, at, ends)
	case beat == a.runs[i].first && i > 0:
		s.next(a.name, at, restarted, ch(a.channel[beat]))
	case beat == a.runs[i].first || a.changes[beat]:
		s.next(a.name, at, ch(a.channel[beat]))
	default:
		s.next(a.name, at)
	}
}

// String tells the story and the verdicts.
func (p *Amended) String() string {
	text := fmt.Appendf(nil, "shards: %d, large: %t, expires: %t\n", p.Shards, p.Large, p.expires)
	for i := range p.editions {
		lines := strings.Split(p.rules(&p.editions[i]), "\n")
		if text = fmt.Appendln(text, "from", p.editions[i].from, lines[2]); p.form == neighbours {
			text = fmt.Appendln(text, lines[1])
		}
	}
	for _, a := range p.actors {
		text = fmt.Append(text, a.name, " runs ", a.runs, " stalls ", a.stall)
		for beat, changes := range a.changes {
			if changes || beat == 0 {
				text = fmt.Appendf(text, " %d:%d", beat, a.channel[beat])
			}
		}
		text = append(text, '\n')
	}
	for _, v := range p.Verdicts {
		text = fmt.Append(text, v.Rule, v.Processes, " ", coretest.Tell(*v), " ", citations(v))
		if v.Until != 0 {
			text = fmt.Append(text, " until ", (v.Until-t0)/ms)
		}
		if v.Extends() {
			text = append(text, " extends"...)
		}
		text = append(text, '\n')
	}
	return string(text)
}
