package track

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestOnlyADisputeThatTheFourthReleaseEndedOnCreditIsOpenedAgain(t *testing.T) {
	const lead, stepped = 2040e6, 2000e6
	credited, converted := standing{noted: true, bad: true, moved: lead}, standing{noted: true, from: toTheEnd}
	good, bad := standing{noted: true, timed: true, from: 5}, standing{noted: true, bad: true, from: 5}
	for name, c := range map[string]struct {
		sender, receiver standing
		moved            int64
		rough, opens     bool
	}{
		"credit and a move":                {sender: credited, receiver: converted, moved: lead + stepped, opens: true},
		"the same, to a bad clock":         {sender: credited, receiver: bad, moved: lead + stepped, opens: true},
		"credit alone":                     {sender: credited, receiver: converted, moved: lead},
		"its own slow message":             {receiver: good, moved: lead + stepped},
		"its own, to a bad clock":          {receiver: bad, moved: lead + stepped},
		"an older one from a sound sender": {sender: good, receiver: converted, moved: lead + stepped, rough: true},
	} {
		d := Dispute{Sent: event.Stamp{Full: true}, lead: lead, sender: c.sender, receiver: c.receiver, rough: c.rough}
		ended := disputeHistory{answered: 9, newest: d, last: d}
		ended.last.sender = standing{noted: true, moved: c.moved}
		want, w := ended, serial.Writer(21, nil)
		ended.visit(w)
		var read disputeHistory
		read.visit(serial.Reader(21, 22, w.Bytes()))
		if c.opens {
			want.answered, want.last.sender.moved = unanswered, stepped
		}
		if read != want {
			t.Errorf("%s: it is answered at %d by a move of %d", name, read.answered, read.last.sender.moved)
		}
	}
}
