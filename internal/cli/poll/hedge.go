package poll

import (
	"context"
	"time"
)

// outcome is a poll, and why its state is not one that an answer gave.
type outcome struct {
	sample
	err error
}

// hedged asks a second time if a target that was prompt is not so now, since one slow answer would leave a gap, and
// restart every rule with `for`. The second answer counts only if it comes first and shows no change. Any other may
// be the target's refusal of two requests at once.
func hedged(ctx context.Context, previous sample, prompt time.Duration, ask func(context.Context) outcome) outcome {
	if previous.state == "" || previous.ended.since(previous.began) >= prompt {
		return ask(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, 2)
	go func() { outcomes <- ask(ctx) }()
	defer time.AfterFunc(prompt, func() {
		if second := ask(ctx); second.err == nil && second.state == previous.state {
			outcomes <- second
		}
	}).Stop()
	return <-outcomes
}
