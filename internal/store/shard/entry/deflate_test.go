package entry

import (
	"bytes"
	"reflect"
	"testing"
)

func TestLargeRulesShrinkAndComeBack(t *testing.T) {
	want := Rules{Version: 3, From: -5, Source: bytes.Repeat([]byte("tower-1 tower-2\n"), 1<<16), Placement: []byte("plan")}
	var (
		b Builder
		d Decoder
	)
	b.Start(ID{})
	b.Rules(want)
	if err := d.Open(b.Bytes()); err != nil || b.Len() > len(want.Source)/10 || !reflect.DeepEqual(d.Next(), &want) {
		t.Fatalf("%d bytes did not decode to the rules: %v, %v", b.Len(), err, d.Err())
	}
	if _ = d.Open(b.Bytes()[:b.Len()-1]); d.Next() != nil || d.Err() == nil {
		t.Error("rules that were cut short decoded")
	}
}
