package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A chain shows that a is 63 ms ahead of b. Another lies in d for a while, and d's sending is saved after b's receipt.
func TestAChainAnswersOnlyOnceItsRelaysSendingShowsHowLongItWaited(t *testing.T) {
	t.Parallel()
	for passedOn, want := range map[int64]string{562: "uncertain skew", 499: "clear"} {
		for _, source := range []string{clash, everyone} {
			for _, rule := range []string{"clash", "other"} {
				for _, late := range []time.Duration{time.Second, 7 * time.Second} {
					for _, stamps := range []func(*event.Event){plainly, untimed} {
						r := started(t, source)
						r.chain(100, 37)
						r.send("d", 201, heard(r.send("a", 200)))
						sent := r.draft("d", passedOn)
						r.send("b", 500, heard(sent), stamps)
						r.beat(600, "a", "b")
						r.pass(late)
						r.restore()
						r.save(sent)
						if r.idle(1000); rule != "clash" {
							r.expireAll()
							r.apply(strings.Replace(source, "clash", rule, 1), 8500)
						}
						r.beat(9000, "a", "b")
						r.finish()
						if lines := strings.Split(r.transcript(), "\n"); !strings.HasPrefix(lines[len(lines)-1], rule+" "+want) {
							t.Errorf("%v late, want %s to end as %s:\n%s", late, rule, want, r.transcript())
						}
					}
				}
			}
		}
	}
}
