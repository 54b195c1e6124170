package jsonl

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

const year1995, year2020 = 788918400, 1577836800

// dateUnit names the unit in which t would be a date from 1995 to a year from now.
// A round number before 2020, such as 1e12, is taken to be made up.
func dateUnit(t float64) string {
	for _, unit := range [...]string{"seconds", "milliseconds", "microseconds"} {
		madeUp := t < year2020 && math.Mod(t, 1000) == 0
		if t >= year1995 && t < 10*year1995 && !madeUp && t <= float64(time.Now().AddDate(1, 0, 0).Unix()) {
			return unit
		}
		t /= 1000
	}
	return ""
}

func unitError(what, value, unit string) error {
	return fmt.Errorf("%s is %s, which looks like Unix %s: give whole nanoseconds, or RFC 3339", what, value, unit)
}

// CheckFirstTime refuses a stream's first time if it seems not to be in nanoseconds.
// Made-up times often start near one second, which is also a date before 2020 in seconds.
// So those pass, unless the trace is brief: too short to be of use, if it is in nanoseconds.
func CheckFirstTime(t int64, brief bool) error {
	unit := dateUnit(float64(t))
	if unit == "" || t < year2020 && !brief {
		return nil
	}
	return unitError("time", strconv.FormatInt(t, 10), unit)
}
