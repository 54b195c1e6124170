// Package second is the shard's state machine as the second release ran it, frozen.
//
// It applies the entries of version 3, as package first does those of version 2, and
// for the same reason. See docs/upgrading.md. Only its imports and its name differ from
// that release's. Nothing here may change, not even to mend a fault.
package second

// The formats that the second release wrote.
const (
	EntryVersion = 3
	StateVersion = stateVersion
)
