package alert

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// offer sends the next message to a receiver, a second after the last, and returns how many episodes it took.
func (s *scene) offer(b *batch, answer func([]*episode) error) int {
	s.now = s.now.Add(sendEvery)
	due := b.choose(s.due(s.now))
	if len(due) == 0 {
		return 0
	}
	err := answer(due)
	if b.adapt(due, err, s.now); err != nil {
		return 0
	}
	s.delivered(due, s.now)
	return len(due)
}

func (s *scene) violate(name string, count int) {
	for n := range count {
		s.see(pair(fmt.Sprint(name, n), verdict.Violated, 1))
	}
}

func TestAnEpisodeThatIsRefusedHoldsUpNoOther(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusInternalServerError} {
		s, b := newScene(t), newBatch()
		picky := func(due []*episode) error {
			if slices.ContainsFunc(due, func(e *episode) bool { return e.Rule == "bad0" }) {
				return refusal(status)
			}
			return nil
		}
		s.violate("bad", 1)
		for _, count := range []int{1, 5, 200} {
			s.violate(fmt.Sprint("good-", count, "-"), count)
			took := 0
			for range 30 {
				took += s.offer(&b, picky)
			}
			if took != count {
				t.Errorf("with %d, %d of %d episodes were delivered in 30 messages", status, took, count)
			}
		}
		if s.offer(&b, func([]*episode) error { return nil }) != 1 {
			t.Errorf("with %d, the refused episode was given up", status)
		}
	}
}

func TestMessagesGrowAgainAfterOneWasTooLarge(t *testing.T) {
	s, b := newScene(t), newBatch()
	s.violate("first", 2)
	s.offer(&b, func([]*episode) error { return refusal(http.StatusRequestEntityTooLarge) })
	s.now = s.now.Add(10 * time.Minute)
	s.violate("next", 500)
	took := 0
	for range 10 {
		took += s.offer(&b, func([]*episode) error { return nil })
	}
	if took != 502 {
		t.Errorf("%d episodes were delivered in ten messages", took)
	}
}

func TestAnEpisodeThatFailedIsSentAgainAmongSteadyNews(t *testing.T) {
	for _, refused := range []int{0, 1} {
		for _, failed := range []int{1, 2, 40} {
			s, b, took := newScene(t), newBatch(), 0
			s.violate("bad", refused)
			s.violate("old", failed)
			s.offer(&b, func([]*episode) error { return refusal(http.StatusServiceUnavailable) })
			const seconds = 90
			for i := range seconds {
				s.violate(fmt.Sprint("new-", i, "-"), 1)
				took += s.offer(&b, func(due []*episode) error {
					if slices.ContainsFunc(due, func(e *episode) bool { return e.Rule == "bad0" }) {
						return refusal(http.StatusBadRequest)
					}
					return nil
				})
			}
			left := slices.DeleteFunc(s.due(s.now), func(e *episode) bool { return e.Rule == "bad0" || e.Rule == fmt.Sprint("new-", seconds-1, "-0") })
			if len(left) > 0 {
				t.Errorf("with %d failed and %d refused, %d were delivered, but not %s", failed, refused, took, left[0].Rule)
			}
		}
	}
}
