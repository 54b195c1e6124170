package api

import "github.com/skewmon/skewmon/internal/model/verdict"

// Search asks for the newest verdicts that a filter accepts.
type Search struct {
	Filter Filter
	// Among lists processes that must all be in the predicate.
	Among []string
	// After, if set, is the Cursor of an earlier answer. Only newer verdicts are wanted.
	After string
	Limit int
}

// Found answers a Search.
type Found struct {
	// Verdicts are newest first.
	Verdicts []FoundVerdict
	// Cursor is where the search began.
	Cursor string
	// Cut says that the search ran out of time, so older matches may be missing.
	Cut bool
}

// FoundVerdict is a verdict whose intervals have only their streams.
type FoundVerdict struct {
	verdict.Verdict
	Cursor string
}
