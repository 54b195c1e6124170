package verify

import (
	"strings"
	"testing"
)

func TestOneGapMayEndAllThePairsOfADeadMember(t *testing.T) {
	const own = `{"rule":"shared-key/via/*/0","processes":["m"],"status":"uncertain","reason":"gap",` +
		`"from":"2027-01-09T14:00:13Z","to":"2027-01-09T14:00:17Z","ended":true,"epsilon":"5ms"}`
	for line, want := range map[string]bool{
		own: true,
		strings.Replace(own, `"gap"`, `"skew"`, 1):   false,
		strings.Replace(own, `"ended":true,`, "", 1): false,
		strings.Replace(own, `"m"`, `"m","n"`, 1):    false,
	} {
		feed, found := newGroupFeed(), &findings{log: t.Errorf}
		feed.gaps["m"] = map[string]bool{}
		if feed.take([]byte(line), found); feed.left["m"] != want {
			t.Errorf("got %v for %s", !want, line)
		}
	}
}
