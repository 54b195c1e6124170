package track

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestADisputeThatTheFourthReleaseEndedOnCreditIsOpenedAgain(t *testing.T) {
	const lead, stepped = 2040e6, 2000e6
	for moved, opens := range map[int64]bool{lead + stepped: true, lead: false} {
		ended := disputeHistory{answered: 9, last: Dispute{Sent: event.Stamp{Full: true}, lead: lead, sender: standing{noted: true, moved: moved}}}
		w := serial.Writer(21, nil)
		ended.visit(w)
		var read disputeHistory
		read.visit(serial.Reader(21, 22, w.Bytes()))
		if (read.answered == unanswered) != opens || opens && read.last.sender.moved != stepped {
			t.Errorf("after a move of %d, it is answered at %d by a move of %d", moved, read.answered, read.last.sender.moved)
		}
	}
}
