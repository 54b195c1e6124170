//go:build unix && !oldsdk

package main

import "github.com/skewmon/skewmon/sdk"

const sdkHasLists = true

func (t *tower) fields(channel int64) []sdk.Field {
	fields := []sdk.Field{sdk.Int("channel", channel)}
	if t.lists {
		fields = append(fields, sdk.Ints("keys", t.keys(channel)))
	}
	return fields
}
