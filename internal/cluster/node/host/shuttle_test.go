package host

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEntriesWithinABeatAreProposedTogether(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for beat, want := range map[time.Duration][]string{0: {"0s a", "1ms b", "3ms c", "30ms d"}, 8 * ms: {"0s a", "8ms bc", "30ms d"}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			var rounds []string
			var mu sync.Mutex
			s := shuttle{propose: func(entries [][]byte) (errs []error) {
				mu.Lock()
				defer mu.Unlock()
				rounds = append(rounds, time.Since(began).String()+" "+string(slices.Concat(entries...)))
				for _, data := range entries {
					errs = append(errs, errors.New(string(data)))
				}
				return errs
			}}
			s.beat.Store(int64(beat))
			var riders sync.WaitGroup
			for data, at := range map[string]time.Duration{"a": 0, "b": ms, "c": 3 * ms, "d": 30 * ms} {
				riders.Go(func() {
					time.Sleep(at)
					if err := s.carry([]byte(data)); err.Error() != data {
						t.Errorf("%s got the answer for %v", data, err)
					}
				})
			}
			if riders.Wait(); !slices.Equal(rounds, want) {
				t.Errorf("at a beat of %v the rounds are %q, want %q", beat, rounds, want)
			}
		})
	}
}
