package schedule

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// AppendLines appends the trial as JSON Lines: each tower's start, and then each
// fault. Times are nanoseconds from the start of a run.
func (t *Trial) AppendLines(b []byte) []byte {
	s, encode := t.Scenario, t.Scenario.Encoder()
	head := fmt.Sprintf(`{"trial":%d`, t.Number)
	if s.Source.Row != 0 {
		head += fmt.Sprintf(`,%q:%g`, s.Grid.Key(), s.RowValue())
	}
	for tower, c := range t.Clocks {
		b = jsonl.AppendString(fmt.Appendf(b, `%s,"at":0,"kind":"start","tower":`, head), s.Graph.Names[tower])
		b = jsonl.AppendState(append(b, `,"state":`...), encode(t.Initial[tower]))
		b = fmt.Appendf(b, `,"clock_offset":%d,"clock_drift":%g}`+"\n", c.Offset, c.Drift)
	}
	for _, f := range t.Faults {
		b = fmt.Appendf(b, `%s,"at":%d,"kind":"%s"`, head, f.Start, f.Kind)
		switch {
		case f.Kind.Target() == "process":
			b = fmt.Appendf(b, `,"process":%d`, f.Target)
		case f.Kind.Target() == "tower" || f.Kind == scenario.Partition:
			b = jsonl.AppendString(append(b, `,"tower":`...), s.Graph.Names[f.Target])
		}
		switch f.Kind {
		case scenario.StaleRead:
			b = fmt.Appendf(b, `,"age":%d`, f.By)
		case scenario.Perturb:
			b = jsonl.AppendState(append(b, `,"state":`...), encode(Arbitrary(s, f.Target, f.Seed)))
		case scenario.Crash:
			b = fmt.Appendf(b, `,"state_seed":"%d"`, f.Seed)
		case scenario.ClockStep, scenario.Delay:
			b = fmt.Appendf(b, `,"by":%d`, f.By)
		case scenario.Loss, scenario.Partition:
			b = fmt.Appendf(b, `,"share":%g`, f.Share)
		}
		if f.For > 0 {
			b = fmt.Appendf(b, `,"until":%d`, f.End)
		}
		if f.MinRate > s.Rates[0] {
			b = fmt.Appendf(b, `,"min_rate":%g`, f.MinRate)
		}
		b = append(b, "}\n"...)
	}
	return b
}
