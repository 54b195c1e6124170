package check

import "iter"

// ahead works out the next batch on another goroutine. The source must give up each batch's memory, and end soon after interrupt is called.
func ahead(batches iter.Seq2[batch, error], interrupt func()) iter.Seq2[batch, error] {
	type result struct {
		batch
		err error
	}
	return func(yield func(batch, error) bool) {
		results, stop := make(chan result, 1), make(chan struct{})
		go func() {
			defer close(results)
			for b, err := range batches {
				select {
				case results <- result{b, err}:
				case <-stop:
					return
				}
			}
		}()
		wanted := true
		for r := range results {
			if wanted && !yield(r.batch, r.err) {
				wanted = false
				close(stop)
				interrupt()
			}
		}
	}
}
