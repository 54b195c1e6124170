package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func stepThatIsUndone(r *rig, at int64) *event.Event {
	switch {
	case at == 300:
		return r.draft("a", at+9, stepped(9))
	case at == 400:
		return r.draft("a", at+9, ch(7))
	case at == 420:
		return r.draft("a", at+9, ch(1))
	case at == 600:
		return r.draft("a", at, stepped(-9))
	case at > 300 && at < 600:
		return r.draft("a", at+9)
	}
	return r.draft("a", at)
}

func TestANarrowerEpsilonAppliesToAllThatWasSavedBeforeItWasAskedFor(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(r *rig, at int64) *event.Event{
		"a step that is undone": stepThatIsUndone,
		"an early message": func(r *rig, at int64) *event.Event {
			if at == 300 {
				sent := r.draft("b", at+9)
				r.offer(frameOf(sent))
				return r.draft("a", at, heard(sent))
			}
			return r.draft("a", at)
		},
	} {
		for _, source := range []string{clash, everyone} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				var transcripts [2]string
				for i := range transcripts {
					r := newRig(t, strings.Replace(source, "5ms", "25ms", 1))
					r.send("a", 0, ch(1))
					if r.send("b", 0, ch(7)); i == 0 {
						r.apply(source, 10)
					}
					for at := int64(1); at <= 4*event.KeyFrames+600; at++ {
						r.offer(frameOf(fault(r, at)))
					}
					if i == 1 {
						r.apply(source, 10)
					}
					r.send("b", 1000)
					r.finish()
					transcripts[i] = r.transcript()
				}
				if transcripts[0] != transcripts[1] || !strings.Contains(transcripts[0], "uncertain skew") {
					t.Errorf("with the change first:\n%s\nand with the events first:\n%s", transcripts[0], transcripts[1])
				}
			})
		}
	}
}
