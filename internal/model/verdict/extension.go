package verdict

// A late member may show that a published violation also held in the time after it, or before. That is saved
// as an extension: a late verdict with one of these messages, which counts as time and not as a violation.
const (
	WentOn       = "this violation was reported with an earlier date, and a late member has shown that it went on"
	BeganEarlier = "this violation was reported with a later date, and a late member has shown that it began earlier"
	// AlsoHeld does not adjoin the verdict that it extends.
	AlsoHeld = "this violation was reported with another date, and a late member has shown that it held at this one too"
)

// Resumed marks an extension that is not late. It is published as any other verdict is, since it ends the one before.
const Resumed = "this violation was reported with an earlier date, and still stands"

// Extends reports whether v is an extension.
func (v *Verdict) Extends() bool {
	return v.Status == Violated && (v.Message == WentOn || v.Message == BeganEarlier || v.Message == AlsoHeld || v.Message == Resumed)
}
