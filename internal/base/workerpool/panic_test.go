package workerpool_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/base/workerpool"
)

func TestAPanicReachesTheCallerOnceAllTasksAreDone(t *testing.T) {
	pool := workerpool.New(4)
	defer pool.Dismiss()
	var ran atomic.Int64
	defer func() {
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), "a fault") || ran.Load() != 1000 {
			t.Errorf("after %d tasks the caller got %v", ran.Load(), cause)
		}
	}()
	pool.Each(1000, func(_, task int) {
		if ran.Add(1); task%100 == 0 {
			panic("a fault")
		}
	})
}
