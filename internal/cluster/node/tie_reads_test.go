package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// A tie of three ends too soon to be read in. One of two is the same state, and lasts while the third is away.
func TestFollowersGetTheSavedVerdictsDuringATie(t *testing.T) {
	t.Parallel()
	members, everything := startAll(withRulesInCheckpoints(t, 3)), client.Query{Status: "all"}
	for seq := 1; seq <= 5; seq++ {
		members[0].send(line("t0", seq, 1) + line("t1", seq, seq%2))
	}
	_, saved := members[0].verdicts(everything)
	members[1].verdicts(everything)
	for _, m := range members {
		m.stop()
		m.disk().SetFault(nil)
	}
	members[1].negateRule()
	tied := members[:2]
	for _, m := range tied {
		m.config.TrustDisk = true
		m.start()
	}
	for _, m := range tied {
		m.awaitReason("no other replica has yet shown")
	}
	everything.Follow = true
	for _, m := range tied {
		var got []string
		enough := errors.New("enough")
		await.Until(t, "a read of the saved verdicts", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			got = nil
			return errors.Is(m.Verdicts(ctx, everything, func(line []byte) error {
				_, cursor, err := jsonl.ParseVerdict(line)
				if got = append(got, cursor); len(got) == len(saved) {
					return enough
				}
				return err
			}), enough)
		})
		if err := m.Ready(t.Context()); !slices.Equal(got, saved) || err == nil || !strings.Contains(err.Error(), "verdicts differ") {
			t.Errorf("%q were saved, and %s gives %q. It is unready for %v", saved, m.config.Address, got, err)
		}
	}
}
