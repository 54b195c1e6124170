//go:build !linux

package testload

// cores takes all of them for one, since any process may run on any.
func cores() []int { return []int{0} }
