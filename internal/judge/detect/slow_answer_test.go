package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a is 15 ms fast. Only a message of 8 ms shows that, and the next takes 12. a's state ends 3 ms before b's begins.
func TestASlowerMessageRestoresNoProofsByEpsilon(t *testing.T) {
	t.Parallel()
	type evidence func(trueTime int64) func(*event.Event)
	late := func(by int64) evidence { return func(at int64) func(*event.Event) { return arrived(at + by) } }
	for name, c := range map[string]struct{ a, b evidence }{
		"a's frames are late": {late(400), late(1)},
		"a is measured by nodes that are 20 ms fast, and b gives true offsets in late frames": {
			func(int64) func(*event.Event) { return measured(-4900, -4400) },
			func(at int64) func(*event.Event) {
				return func(ev *event.Event) { offsetWithin(250)(ev); arrived(at + 420)(ev) }
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			a := func(at int64, parts ...func(*event.Event)) *event.Event {
				return r.send("a", at+15, append(parts, c.a(at))...)
			}
			b := func(at int64, parts ...func(*event.Event)) { r.send("b", at, append(parts, c.b(at))...) }
			a(0, ch(1))
			b(0, ch(2))
			b(108, heard(a(100)))
			b(212, heard(a(200)))
			a(2000, ch(3))
			b(2003, ch(1))
			a(3000)
			b(3000)
			if r.finish(); slices.Contains(r.certainties(), true) {
				t.Errorf("states that never met are proven:\n%s", r.transcript())
			}
		})
	}
}
