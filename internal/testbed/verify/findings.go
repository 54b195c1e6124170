package verify

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// Promise is one of the things that a run checks.
type Promise uint8

// The promises. P7 belongs to the lab. Alive is no promise of its own, but a
// node that ends by itself or never recovers must not pass unnoticed.
const (
	P1 Promise = iota
	P2
	P3
	P4
	P5
	P6
	P8
	Alive
	promiseCount
)

var promiseTexts = [promiseCount]struct{ name, claim, unit string }{
	P1:    {"P1", "acknowledged events survive", "read-backs"},
	P2:    {"P2", "every reported violation is one", "violations"},
	P3:    {"P3", "every true violation is reported in time", "true violations"},
	P4:    {"P4", "verdicts are in order and never change", "verdicts"},
	P5:    {"P5", "skew gives uncertain, and epsilon stays", "verdicts near a bad clock"},
	P6:    {"P6", "overload is refused, never dropped", "refusals"},
	P8:    {"P8", "a returning node catches up first", "answers of returning nodes"},
	Alive: {"alive", "nodes stay up and recover by themselves", "recoveries"},
}

func (p Promise) String() string { return promiseTexts[p].name }

// keptEvidence is the most breaches of one promise that are described.
const keptEvidence = 20

// Outcome is what a run found about one promise.
type Outcome struct {
	Name  string `json:"name"`
	Claim string `json:"claim"`
	// Checked counts Units. With none, the run says nothing about the promise.
	Checked  int64    `json:"checked"`
	Unit     string   `json:"unit"`
	Broken   int64    `json:"broken"`
	Evidence []string `json:"evidence,omitempty"`
}

// findings collects outcomes from any goroutine.
type findings struct {
	checks, breaches [promiseCount]atomic.Int64
	// log is told of each breach that is described.
	log func(format string, args ...any)

	mu       sync.Mutex
	evidence [promiseCount][]string
}

func (f *findings) checked(p Promise, n int) { f.checks[p].Add(int64(n)) }

func (f *findings) broken(p Promise, format string, args ...any) {
	if f.breaches[p].Add(1) > keptEvidence {
		return
	}
	text := fmt.Sprintf(format, args...)
	f.log("BROKEN %v: %s", p, text)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.evidence[p] = append(f.evidence[p], clock(towers.Now())+" "+text)
}

func (f *findings) anyBroken() bool {
	return slices.ContainsFunc(f.outcomes(), func(o Outcome) bool { return o.Broken > 0 })
}

func (f *findings) outcomes() []Outcome {
	f.mu.Lock()
	defer f.mu.Unlock()
	var list []Outcome
	for p, text := range promiseTexts {
		list = append(list, Outcome{text.name, text.claim, f.checks[p].Load(), text.unit, f.breaches[p].Load(), slices.Clone(f.evidence[p])})
	}
	return list
}
