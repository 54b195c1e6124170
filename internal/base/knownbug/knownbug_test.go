package knownbug

import "testing"

// recorder stands for a test, and notes how it ends.
type recorder struct {
	testing.TB
	failed, skipped bool
	cleanups        []func()
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }
func (r *recorder) Skipf(string, ...any)  { r.skipped = true }
func (r *recorder) Failed() bool          { return r.failed }
func (r *recorder) Skipped() bool         { return r.skipped }
func (r *recorder) Cleanup(f func())      { r.cleanups = append(r.cleanups, f) }

func TestOnlyTheBugsOwnSymptomIsExcused(t *testing.T) {
	for name, c := range map[string]struct {
		mark                     func(testing.TB, string) *Bug
		shows, otherFault, fails bool
	}{
		"shows":                 {mark: Open, shows: true},
		"no longer shows":       {mark: Open, fails: true},
		"shows, with more":      {mark: Open, shows: true, otherFault: true, fails: true},
		"may hide, and shows":   {mark: Sometimes, shows: true},
		"may hide, and hides":   {mark: Sometimes},
		"hides, and more fails": {mark: Sometimes, otherFault: true, fails: true},
	} {
		r := &recorder{TB: t}
		bug := c.mark(r, "example")
		if c.otherFault {
			r.Errorf("another fault")
		}
		if c.shows {
			bug.Shows("the symptom")
		}
		for _, f := range r.cleanups {
			f()
		}
		if r.failed != c.fails || r.skipped != c.shows {
			t.Errorf("%s: failed is %v, and skipped is %v", name, r.failed, r.skipped)
		}
	}
}
