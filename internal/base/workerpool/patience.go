//go:build !race

package workerpool

// patience is how often a worker looks for news before it gives up its core. That
// takes some tens of microseconds.
const patience = 100_000
