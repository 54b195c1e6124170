package cli

import (
	"fmt"
	"os"
	"time"
)

// progressEvery is how long a command works before it says how far it has come. Each wait is twice the last, up to longestQuiet.
const progressEvery, longestQuiet = 2 * time.Second, 16 * time.Second

// showProgress returns a function that counts work as done, and now and then says so on standard error.
func showProgress(verb string, total uint64, unit string) func(work int) {
	began, done := time.Now(), uint64(0)
	due := progressEvery
	return func(work int) {
		done += uint64(work)
		spent := time.Since(began)
		if spent < due || done == 0 || done >= total {
			return
		}
		due = spent + min(spent, longestQuiet)
		left := time.Duration(float64(spent) * float64(total-done) / float64(done)).Round(time.Second)
		fmt.Fprintf(os.Stderr, "%s %d of %d %s (%d%%), about %v left\n", verb, done, total, unit, done*100/total, left)
	}
}

// showBytes is showProgress in whole MiB.
func showBytes(verb string, total int64) func(bytes int) {
	const mib = 1 << 20
	show, rest := showProgress(verb, uint64(total/mib), "MiB"), 0
	return func(bytes int) {
		show((rest + bytes) / mib)
		rest = (rest + bytes) % mib
	}
}
