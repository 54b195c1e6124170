package track

import "github.com/skewmon/skewmon/internal/judge/skew"

// These names have moved. Each goes once its last user names the new package.

//nolint:revive // See package skew.
type (
	Agreement = skew.Agreement
	Envelope  = skew.Envelope
)

// See package skew.
const (
	Confirmed = skew.Confirmed
	Declared  = skew.Declared
)
