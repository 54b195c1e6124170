package node_test

import (
	"bufio"
	"io"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// followAt stays with one node, as curl would. It counts the violations by a token each, and closes the channel when the answer ends.
func followAt(m *member, query string) <-chan struct{} {
	m.t.Helper()
	body, err := m.Open(m.t.Context(), "GET", "/v1/verdicts?follow=true&status=violated"+query, nil)
	if err != nil {
		m.t.Fatal(err)
	}
	violations := make(chan struct{}, 100)
	go func(body io.ReadCloser) {
		defer close(violations)
		defer body.Close()
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if _, _, err := jsonl.ParseVerdict(lines.Bytes()); err == nil {
				violations <- struct{}{}
			}
		}
	}(body)
	return violations
}

func TestFollowersOfAReplicaThatIsCutOffAreToldOrServedFromAnother(t *testing.T) {
	t.Parallel()
	for name, leads := range map[string]bool{"the leader": true, "another": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := plan(t, 3, 1, twoEdges)
			cut := cableUp(t, members)
			startAll(members)
			var at int
			await.Until(t, "a leader", func() bool {
				at = slices.IndexFunc(members, func(m *member) bool { return m.leads(0) == leads })
				return at >= 0
			})
			stranded, near, far := members[at], members[(at+1)%3], members[(at+2)%3]
			if near.leads(0) {
				near, far = far, near
			}
			plain := followAt(stranded, "")
			expect := func(violations int) {
				t.Helper()
				await.Until(t, "the violations", func() bool { return len(plain) >= violations })
			}
			near.send(clashing("0", 1, 3))
			expect(2)

			cut(stranded, far)
			near.send(clashing("0", 4, 6))
			expect(5)

			told, moving := followAt(stranded, "&progress=30ms"), follow(t, addresses([]*member{stranded, far}), client.Query{})
			await.Until(t, "the follower to begin", func() bool { return len(moving()) >= 5 })
			cut(stranded, near)
			far.send(clashing("0", 7, 9))
			await.Until(t, "the answer to end", func() bool {
				select {
				case _, open := <-told:
					return !open
				default:
					return false
				}
			})
			await.Until(t, "the follower to move on", func() bool { return len(moving()) >= 8 })
			if len(moving()) != 8 || len(plain) != 5 {
				t.Errorf("the follower that moved has %d violations, and the one that stayed %d", len(moving()), len(plain))
			}
		})
	}
}
