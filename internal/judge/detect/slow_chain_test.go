package detect_test

import (
	"strings"
	"testing"
)

// A chain through c shows that a is 63 ms ahead of b. Another leaves a at 200, and reaches b at 500.
func TestOnlyAChainThatIsNoSlowerEndsTheDoubtOfAnEarlyOne(t *testing.T) {
	// Each relay has the readings of its receipt and of its sending, and its step between them.
	for name, c := range map[string]struct {
		relays [][3]int64
		want   string
	}{
		"it waited, and the skew is as it was": {[][3]int64{{201, 562}}, "uncertain skew"},
		"its relay stepped back meanwhile":     {[][3]int64{{201, 462, -100}}, "uncertain skew"},
		"it waited, and the clocks agree":      {[][3]int64{{201, 499}}, "clear"},
		"they agree, and lie far apart":        {[][3]int64{{240, 460}}, "clear"},
		"it took more hops, and slow ones":     {[][3]int64{{240, 300}, {340, 460}}, "uncertain skew"},
		"it took more hops, and quick ones":    {[][3]int64{{201, 300}, {301, 499}}, "clear"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, source := range []string{clash, everyone} {
				for _, rule := range []string{"clash", "other"} {
					r := started(t, source)
					r.chain(100, 37)
					sent := r.send("a", 200)
					for i, at := range c.relays {
						r.send("de"[i:i+1], at[0], heard(sent))
						sent = r.send("de"[i:i+1], at[1], stepped(at[2]))
					}
					r.send("b", 500, heard(sent))
					if r.idle(1000); rule != "clash" {
						r.expireAll()
						r.apply(strings.Replace(source, "clash", rule, 1), 8500)
					}
					r.beat(9000, "a", "b")
					r.finish()
					if lines := strings.Split(r.transcript(), "\n"); !strings.HasPrefix(lines[len(lines)-1], rule+" "+c.want) {
						t.Errorf("want %s to end as %s:\n%s", rule, c.want, r.transcript())
					}
				}
			}
		})
	}
}
