//go:build unix && oldsdk

package main

import "github.com/skewmon/skewmon/sdk"

// The script from-release builds with this tag, against an SDK that has no lists.
const sdkHasLists = false

func (t *tower) fields(channel int64) []sdk.Field { return []sdk.Field{sdk.Int("channel", channel)} }
