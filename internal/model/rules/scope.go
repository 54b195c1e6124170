package rules

import "slices"

// scope holds what is known of the variables of the loops around an expression.
type scope[T any] []binding[T]

type binding[T any] struct {
	name  string
	value T
}

func (s scope[T]) with(name string, value T) scope[T] {
	return append(slices.Clip(s), binding[T]{name, value})
}

// find looks from the innermost loop outwards.
func (s scope[T]) find(name string) (value T, ok bool) {
	for _, b := range slices.Backward(s) {
		if b.name == name {
			return b.value, true
		}
	}
	return value, false
}
