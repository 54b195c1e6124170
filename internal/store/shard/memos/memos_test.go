package memos

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

const epsilon = 5e6

var midway = &event.Frame{Stream: event.Stream{Process: "p", Incarnation: 1}, Seq: 1 << 20}

// samples returns memos of every released version, each with what the earlier judge read from it: the label, the greatest reading,
// the HLC, whether the clock was astray, and of the state in force its seq, reading, shift and values.
func samples(t *testing.T) (memos [][]byte, readings []string) {
	t.Helper()
	text, err := os.ReadFile("testdata/released.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		digits, reading, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		memo, err := hex.DecodeString(digits)
		if err != nil {
			t.Fatal(err)
		}
		memos, readings = append(memos, memo), append(readings, reading)
	}
	return memos, readings
}

func headOf(t *testing.T, memo []byte) *column.Head {
	t.Helper()
	current, err := Current(memo, midway, epsilon, nil)
	if err != nil {
		t.Fatalf("%x: %v", memo, err)
	}
	h, err := column.ReadHead(current)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestAReleasedMemoGivesTheHeadThatItsReleaseRead(t *testing.T) {
	memos, readings := samples(t)
	for i, memo := range memos {
		h, astray := headOf(t, memo), strings.Contains(readings[i], "true")
		got := fmt.Sprint(h.Label, h.Last.Time, h.Last.HLC.L, astray)
		if !h.Gap {
			got += fmt.Sprintf(" %d %d %d %x", h.Opener.Seq, h.Opener.Time, h.Opener.Clock.Shift, h.State.Values)
		}
		if label, dated := LabelBefore(memo); got != readings[i] || !dated || label != h.Label {
			t.Errorf("%x gives %s, not %s", memo, got, readings[i])
		}
		if astray && clock.Agree(h.Last.Clock, new(clock.Clock), epsilon) <= clock.Declare {
			t.Errorf("%x is of a clock that was astray, and it starts trusted: %+v", memo, h.Follower)
		}
	}
}

func TestAMemoThatIsCutShortIsRefused(t *testing.T) {
	memos, _ := samples(t)
	for _, memo := range memos {
		if _, err := Current(memo[:len(memo)-1], midway, epsilon, nil); err == nil {
			t.Errorf("%x is read without its last byte", memo)
		}
	}
}

func TestAHandoffBeginsWithASignOfSkew(t *testing.T) {
	memos, _ := samples(t)
	c := serial.Writer(lastHandoff, nil)
	c.String(new(string(memos[0])))
	c.Bools(new(true))
	if bare, handed := headOf(t, memos[0]), headOf(t, c.Bytes()); bare.Follower.Drag != 0 || handed.Follower.Drag <= epsilon || handed.Label != bare.Label {
		t.Errorf("a memo gives %+v, and a handoff of it %+v", bare, handed)
	}
}
