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
	"github.com/skewmon/skewmon/internal/model/past"
)

// A tie of three ends too soon to be read in. One of two is the same state, and lasts while the third is away.
func TestReadersGetTheSavedVerdictsDuringATie(t *testing.T) {
	t.Parallel()
	members, everything := startAll(withRulesInCheckpoints(t, 4)), client.Query{Status: "all"}
	i := slices.IndexFunc(members, (*member).lacksReplica)
	bare := members[i]
	members = append(slices.Delete(members, i, i+1), bare)
	for seq := 1; seq <= 5; seq++ {
		members[0].send(line("t0", seq, 1) + line("t1", seq, seq%2))
	}
	await.Until(t, "the last span, which comes once the senders are quiet", func() bool {
		all, _ := members[0].verdicts(everything)
		// It stops short by the clocks' uncertainty, since the silence may become a gap.
		return len(all) > 0 && all[len(all)-1].To > origin+int64(4900*time.Millisecond)
	})
	all, saved := members[0].verdicts(everything)
	recent := client.Query{Status: "all", Period: past.Between(all[len(all)-1].From, past.Latest)}
	_, savedRecently := members[0].verdicts(recent)
	if len(savedRecently) == 0 || len(savedRecently) == len(saved) {
		t.Fatalf("the time selects %q of %q", savedRecently, saved)
	}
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
	bare.start()
	for _, m := range tied {
		m.awaitReason("no other replica has yet shown")
	}
	for _, m := range []*member{tied[0], tied[1], bare} {
		var got []string
		enough := errors.New("enough")
		read := func(follow bool) error {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			got, everything.Follow = nil, follow
			return m.Verdicts(ctx, everything, func(line []byte) error {
				_, cursor, err := jsonl.ParseVerdict(line)
				if got = append(got, cursor); follow && len(got) == len(saved) {
					return enough
				}
				return err
			})
		}
		await.Until(t, "a read of the saved verdicts", func() bool { return errors.Is(read(true), enough) })
		if !slices.Equal(got, saved) {
			t.Errorf("%q were saved, and %s gives a follower %q", saved, m.config.Address, got)
		}
		// It must not pass for the whole answer.
		if err := read(false); !slices.Equal(got, saved) || err == nil || !strings.Contains(err.Error(), "none have a majority") {
			t.Errorf("%q were saved, and %s gives %q and then %v", saved, m.config.Address, got, err)
		}
		everything.Period = recent.Period
		if err := read(false); !slices.Equal(got, savedRecently) || err == nil || !strings.Contains(err.Error(), "none have a majority") {
			t.Errorf("%q were saved of a time, and %s gives %q and then %v", savedRecently, m.config.Address, got, err)
		}
		everything.Period = past.Period{}
	}
	for _, m := range tied {
		if err := m.Ready(t.Context()); err == nil || !strings.Contains(err.Error(), "verdicts differ") {
			t.Errorf("%s is unready for %v", m.config.Address, err)
		}
	}
}
