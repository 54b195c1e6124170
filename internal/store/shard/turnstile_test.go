package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEntryWaitsForOneDearLookAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const look = 300 * time.Millisecond
		var gate turnstile
		var readers sync.WaitGroup
		machine := make(chan struct{}, 1)
		for range 50 {
			readers.Go(func() {
				gate.pass(func() time.Duration {
					machine <- struct{}{}
					time.Sleep(look)
					<-machine
					return look
				})
			})
		}
		for range 100 {
			time.Sleep(look / 7)
			began := time.Now()
			machine <- struct{}{}
			if <-machine; time.Since(began) > look {
				t.Errorf("an entry waited %v", time.Since(began))
			}
		}
		readers.Wait()
	})
}
