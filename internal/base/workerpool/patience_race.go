//go:build race

package workerpool

// patience is lower under the race detector, which makes each look hundreds of times dearer.
// Idle workers would otherwise take nine tenths of the CPU.
const patience = 500
