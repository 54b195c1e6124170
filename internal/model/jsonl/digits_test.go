package jsonl

import (
	"math"
	"strconv"
	"testing"
)

func TestDigitsAreWrittenAsStrconvWritesThem(t *testing.T) {
	for power, i := uint64(1), 0; i < 20; power, i = 10*power, i+1 {
		for _, n := range []uint64{power - 1, power, power + 1, math.MaxUint64 / power} {
			if got := string(appendDigits([]byte(":"), n)); got != ":"+strconv.FormatUint(n, 10) {
				t.Errorf("%d was written as %s", n, got)
			}
		}
	}
}
