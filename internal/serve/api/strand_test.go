package api_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// secondOfThree serves an audience's verdicts as those of shard 1, to readers that keep the others' places.
type secondOfThree struct{ *audience }

func (b secondOfThree) Subscribe(after string, filter api.Filter) (api.Subscription, error) {
	places := api.PlacesOf(after)
	if filter.Strand != (api.Strand{Shard: 1, Of: 3}) || len(places.Shards) != 3 || places.Shards[0] != places.Shards[2] {
		return nil, api.Errorf(api.CodeBadInput, "%+v was asked for after %q", filter.Strand, after)
	}
	return b.audience.Subscribe(places.Shards[1], filter)
}

func TestFollowersOfAShardShareAFeedAndOneThatStallsResumesFromItsWholeCursor(t *testing.T) {
	const total = 30_000
	a := new(audience)
	a.server = httptest.NewServer(api.New(secondOfThree{a}, api.Options{}))
	t.Cleanup(a.server.Close)
	stalled, prompt := a.join(t, "&shard=1&after=tag.7.0.7", "identity"), a.join(t, "&shard=1&after=tag.9.0_9", "identity")
	await.Until(t, "they share a subscription", func() bool { return a.State().Open == 1 })
	a.publish(strings.Repeat("r", 1000), total)
	expectEach(t, prompt, 1, total)
	expectEach(t, stalled, 1, total)
}
