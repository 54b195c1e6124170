// Package hugepage asks the kernel to back Go's heap with huge pages.
//
// The detector touches a little of every process's state in turn, so with small
// pages nearly each touch misses the TLB, which costs most in a virtual machine.
// Many distributions give huge pages only to memory that asks for them, and Go's
// runtime does not ask.
package hugepage
