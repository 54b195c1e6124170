package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
)

// A subscriber has such a cursor after the cluster was restored from a backup.
func TestACursorBeyondTheNewestVerdictIsRefused(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 3))
	_, cursor := parse(t, lines(t, cluster.Client(), client.Query{})[0])
	tag, _, _ := strings.Cut(cursor, ".")
	ahead := tag + ".zz"
	for _, node := range cluster.Nodes {
		for _, more := range []string{"", "&follow=true"} {
			if got := call(t, node, "GET /v1/verdicts?after="+ahead+more, ""); got.status != http.StatusConflict {
				t.Fatalf("got %d %s", got.status, got.body)
			}
		}
	}
	expectText(t, run(t, command(t, cluster, "watch", "--after", ahead), 2), "beyond the cluster's newest verdict")
}
