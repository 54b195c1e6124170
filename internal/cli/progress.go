package cli

import (
	"fmt"
	"os"
	"time"
)

// progressEvery is how long a command works before it says how far it has come. Each wait is twice the last, up to longestQuiet.
const progressEvery, longestQuiet = 2 * time.Second, 16 * time.Second

// showProgress returns a function that counts events as done, and now and then says so on standard error.
func showProgress(verb string, total uint64) func(events int) {
	began, done := time.Now(), uint64(0)
	due := progressEvery
	return func(events int) {
		done += uint64(events)
		spent := time.Since(began)
		if spent < due || done == 0 || done >= total {
			return
		}
		due = spent + min(spent, longestQuiet)
		left := time.Duration(float64(spent) * float64(total-done) / float64(done)).Round(time.Second)
		fmt.Fprintf(os.Stderr, "%s %d of %d events (%d%%), about %v left\n", verb, done, total, done*100/total, left)
	}
}
