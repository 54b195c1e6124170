package entry

import (
	"bytes"
	"testing"
)

func TestSkimmingKeepsADecisionAndWhatFollowsTheRules(t *testing.T) {
	t.Parallel()
	for _, decision := range []Decision{{}, {Final: true, Request: 7}} {
		var b Builder
		b.Start(ID{})
		b.Rules(Rules{Version: 2, Source: bytes.Repeat([]byte("x"), deflateFrom), Decision: decision})
		b.Knock("a")
		d := Decoder{Skims: true}
		if err := d.Open(b.Bytes()); err != nil {
			t.Fatal(err)
		}
		if rules, _ := d.Next().(*Rules); rules == nil || rules.Source != nil || rules.Decision != decision || d.Next() != Knock("a") {
			t.Errorf("rules with %+v are not skimmed: %v", decision, d.Err())
		}
	}
}
