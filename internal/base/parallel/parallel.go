// Package parallel runs a few tasks at once.
package parallel

import "sync"

// Map calls do for each index below count, and returns the results.
func Map[T any](count int, do func(int) T) []T {
	results := make([]T, count)
	if count == 1 {
		results[0] = do(0)
		return results
	}
	var all sync.WaitGroup
	for i := range results {
		all.Go(func() { results[i] = do(i) })
	}
	all.Wait()
	return results
}
