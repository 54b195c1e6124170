// Package knownbug marks a test as expected to fail, until the bug that it shows is fixed.
//
// The test runs as any other, and reports the bug's own symptom through Shows. Every other
// failure still fails it. The README lists each bug by the same name.
package knownbug

import (
	"fmt"
	"testing"
)

// Bug is one that a test shows.
type Bug struct {
	t     testing.TB
	name  string
	shown bool
}

// Open names a bug that shows in every run. The test fails if it does not, so that a fix removes the mark.
func Open(t testing.TB, name string) *Bug {
	t.Helper()
	b := Sometimes(t, name)
	t.Cleanup(func() {
		if !b.shown && !t.Failed() && !t.Skipped() {
			t.Errorf("the known bug %s did not show: if it is fixed, make its symptom an error, and take it out of the known issues", name)
		}
	})
	return b
}

// Sometimes names a bug that may hide. The test passes if it does.
func Sometimes(t testing.TB, name string) *Bug { return &Bug{t: t, name: name} }

// Shows ends the test as an expected failure, which counts as skipped. Like Fatalf, it
// must be called on the test's own goroutine.
func (b *Bug) Shows(format string, args ...any) {
	b.t.Helper()
	b.shown = true
	b.t.Skipf("expected failure, known bug %s: %s", b.name, fmt.Sprintf(format, args...))
}
