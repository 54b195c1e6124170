package scenario

import "testing"

func TestWhatIsAcceptedIsWhatTheManualSays(t *testing.T) {
	for text, accepted := range map[string]bool{
		"topology: {kind: ring, towers: 9}\ntrials: 200000": true,
		"topology: {kind: ring, towers: 9}\ntrials: 200001": false,
		"topology: {kind: geometric, towers: 9, degree: 4}": true,
		"topology: {kind: ring, towers: 9, degree: 4}":      false,
		"topology: {kind: hexagonal, towers: 9, degree: 4}": false,
	} {
		if _, err := Parse(Source{Text: text}); (err == nil) != accepted {
			t.Errorf("%s: got %v", text, err)
		}
	}
}
