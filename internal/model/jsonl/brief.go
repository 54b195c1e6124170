package jsonl

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// ItemsShown is how many items of a list are shown to a person.
const ItemsShown = 5

// AppendItems appends a JSON list. If there are more than most items it counts the rest, which is no longer JSON.
func AppendItems(b []byte, items []event.Value, most int) []byte {
	b = append(b, '[')
	for _, item := range items[:min(most, len(items))] {
		b = appendValue(comma(b), item)
	}
	if len(items) > most {
		b = fmt.Appendf(b, " and %d more", len(items)-most)
	}
	return append(b, ']')
}

// BriefState is AppendState for a person. It cuts long lists short.
func BriefState(s event.State) string {
	b := []byte{'{'}
	for f := range s.Fields() {
		b = append(AppendString(comma(b), f.Name), ':')
		if f.Kind == event.List {
			b = AppendItems(b, slices.Collect(f.Items), ItemsShown)
		} else {
			b = appendValue(b, f.Value)
		}
	}
	return string(append(b, '}'))
}
