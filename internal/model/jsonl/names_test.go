package jsonl_test

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func TestANameIsReadAlikeWhateverCameBefore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	parts := []string{"a", "#", "é", "tower-", `\"`, `\\`, `\u0061`, "\t"}
	for range 50_000 {
		var name strings.Builder
		for range random.IntN(5) {
			name.WriteString(parts[random.IntN(len(parts))])
		}
		quoted, want := `"`+name.String()+`"`, ""
		good := json.Unmarshal([]byte(quoted), &want) == nil && want != ""
		var ev event.Event
		err := jsonl.ParseEvent([]byte(`{"process":`+quoted+`,"seq":2,"time":1790000000000000000}`), &ev)
		if (err == nil) != good || good && ev.Process != want {
			t.Fatalf("%s gave %q, %v", quoted, ev.Process, err)
		}
	}
}
