// Package labtest holds what the lab's tests share.
package labtest

import (
	"testing"

	"github.com/skewmon/skewmon/internal/lab/scenario"
)

// Storm is a small scenario, less its program, with every kind of fault.
const Storm = `
topology: {kind: geometric, towers: 40, degree: 5, hubs: 1, hub_degree: 12}
towers_per_process: 10
duration: 400ms
hold: 50ms
network: {delay: 300us, loss: 0.01, slow_share: 0.02, slow_delay: 5ms}
locking: {lease: 20ms}
faults:
  - {kind: stale-read, rate: 20, sweep: [0, 200], age: 8ms, until: 150ms}
  - {kind: perturb, rate: 5, until: 100ms}
  - {kind: clock-step, at: [30ms], by: 9ms, for: 20ms}
  - {kind: clock-step, at: [40ms], by: -1ms, for: 20ms}
  - {kind: pause, at: [1ms], for: 30ms}
  - {kind: crash, at: [60ms], for: 40ms}
  - {kind: delay, at: [10ms], by: 4ms, for: 20ms}
  - {kind: loss, at: [50ms], share: 0.5, for: 20ms}
  - {kind: partition, at: [80ms], share: 0.4, for: 30ms}
`

// Scenario parses a scenario that must be valid.
func Scenario(tb testing.TB, text string) *scenario.Scenario {
	tb.Helper()
	s, err := scenario.Parse(scenario.Source{Text: text})
	if err != nil {
		tb.Fatal(err)
	}
	return s
}
