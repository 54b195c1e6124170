package e2e

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/testbed/cases"
)

func TestKnownAnswers(t *testing.T) {
	t.Parallel()
	cases.Each(t, func(t *testing.T, c cases.Case) {
		t.Parallel()
		cluster := localtest.Start(t, local.Config{Rules: c.Rules})
		expectText(t, run(t, command(t, cluster, "send", "--seal", c.Events), 0), "Saved")
		everything := client.Query{Status: "all"}
		var wrong error
		defer func() {
			if wrong != nil {
				t.Log(wrong)
			}
		}()
		// A relay that is never saved is given up on only after a wait.
		await.Until(t, "the answer is right", func() bool {
			wrong = c.Judge(verdicts(t, cluster.Nodes[2].Client(), everything))
			return wrong == nil
		})
		want := lines(t, cluster.Nodes[2].Client(), everything)
		for _, node := range cluster.Nodes[:2] {
			if got := lines(t, node.Client(), everything); !slices.Equal(got, want) {
				t.Errorf("nodes disagree:\n%q\n%q", got, want)
			}
		}
	})
}
