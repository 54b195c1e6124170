package grant

import (
	"strings"
	"testing"
	"time"
)

func team(set string, rate int64) *Grant {
	return New(Terms{Name: "t", Processes: []string{"*"}, Set: set, Rate: rate})
}

func TestEventsAndTheirVerdictsTogetherKeepToTheRate(t *testing.T) {
	const rate, size, seconds, processes = 10_000, 200, 900, 10
	for _, growth := range []int64{1, 10, 40} {
		g, began := team("radio", rate), time.Unix(1e9, 0)
		var stored, unbilled int64
		var served [processes]int
		for at := time.Duration(0); at < seconds*time.Second; at += 100 * time.Millisecond {
			now := began.Add(at)
			for p := range processes {
				if g.Take(string(rune('a'+p)), size, func() time.Time { return now }) == nil {
					stored, unbilled = stored+size*(1+growth), unbilled+size*growth
					served[p]++
				}
			}
			if at%(200*time.Millisecond) == 0 {
				ChargeVerdicts(map[string]*Grant{"": g}, map[string]Bill{"radio": {unbilled, "r"}}, time.Hour, now)
				unbilled = 0
			}
			// What was saved up may be spent on events before their verdicts are known.
			if allowed := rate * (at.Seconds() + 3*float64(1+growth)); float64(stored) > allowed {
				t.Fatalf("growth %d: %d bytes are stored at %v", growth, stored, at)
			}
		}
		if stored < rate*seconds*9/10 || served[processes-1] < served[0]/10 {
			t.Errorf("growth %d: only %d bytes are stored, in these turns: %v", growth, stored, served)
		}
	}
}

func TestVerdictsAreChargedOnlyToTheirSetsRatesAndForALimitedTime(t *testing.T) {
	now := time.Unix(1e9, 0)
	grants := map[string]*Grant{"small": team("radio", 1000), "large": team("radio", 3000), "free": team("radio", 0), "other": team("db", 1000), "sender": team("", 1000)}
	ChargeVerdicts(grants, map[string]Bill{"radio": {40_000, "careless"}}, time.Hour, now)
	for key, want := range map[string]int64{"small": 10_000, "large": 30_000, "free": 0, "other": 0, "sender": 0} {
		if shared := grants[key].Share(); shared != want {
			t.Errorf("%s is charged %d bytes, want %d", key, shared, want)
		}
	}
	refusal := func(after time.Duration) error {
		return grants["small"].Take("", 5000, func() time.Time { return now.Add(after) })
	}
	if err := refusal(8 * time.Second); err == nil || !strings.Contains(err.Error(), "careless") {
		t.Errorf("in debt, the answer is %v", err)
	}
	if paid, next := refusal(10*time.Second), refusal(10*time.Second); paid != nil || next == nil || strings.Contains(next.Error(), "careless") {
		t.Errorf("once the verdicts are paid for, the answers are %v and %v", paid, next)
	}
	for range 10 {
		ChargeVerdicts(grants, map[string]Bill{"radio": {1 << 40, "careless"}}, time.Hour, now)
	}
	if early, late := refusal(time.Hour-time.Minute), refusal(time.Hour); early == nil || late != nil {
		t.Errorf("around the end of the longest debt, the answers are %v and %v", early, late)
	}
}
