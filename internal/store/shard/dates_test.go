package shard

import (
	"testing"
	"time"
)

func TestAChangeIsNotDatedBeforeWhatWasDecidedAtTheLast(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	second := n.rules(2)
	// Another shard had come this far, and does not answer for the next change.
	second.From = n.now + int64(time.Second)
	second.Floor = second.From
	m.changeTo(second)
	third := n.rules(3)
	third.From = 0
	if m.changeTo(third); m.Rules().From != second.From {
		t.Errorf("it is dated %d, and the version before %d", m.Rules().From, second.From)
	}
}
