package track

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
)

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
	Skewed    = skew.Skewed
)

// Agree is skew.Agree.
func Agree(a, b *skew.Clock, epsilon int64) Agreement { return skew.Agree(a, b, epsilon) }

var between, asGood, narrow = skew.Between, bounds.AsGood, bounds.Narrow
