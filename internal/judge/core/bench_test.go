package core_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/field"
)

func BenchmarkTowers(b *testing.B) {
	field.Bench(b, func(set *rules.Set, batches [][]event.Frame) field.Starter {
		history := coretest.History{}
		for _, batch := range batches {
			for _, f := range batch {
				history[f.Stream] = append(history[f.Stream], f)
			}
		}
		return func(emit func(*verdict.Verdict)) field.Judge {
			j, err := core.New(core.Config{Rules: set, History: history, Emit: emit, EmitGroup: func(*verdict.GroupClear) {}, Cores: runtime.GOMAXPROCS(0)})
			if err != nil {
				b.Fatal(err)
			}
			var refusals []error
			add := func(frames []event.Frame) {
				refusals = slices.Grow(refusals[:0], len(frames))[:len(frames)]
				j.Add(frames, refusals)
				if err := errors.Join(refusals...); err != nil {
					b.Fatal(err)
				}
			}
			return field.Judge{Add: add, Step: j.Step, Tick: j.Tick}
		}
	})
}
