package e2e

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"
)

// dashboardQueries returns queries that all have an answer only if the example dashboard works for the job skewmon.
func dashboardQueries(t *testing.T) (queries []string) {
	t.Helper()
	text, err := os.ReadFile("../../examples/grafana/dashboard.json")
	must(t, err)
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Datasource  struct{ UID string }
			Targets     []struct{ Expr string }
		}
	}
	must(t, json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$job", "skewmon", "$__rate_interval", "5m")
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && (panel.Datasource.UID != "${datasource}" || len(panel.Targets) == 0) {
			t.Errorf("the panel %q asks nothing of the chosen data source", panel.Title)
		}
		for _, target := range panel.Targets {
			// The comparison drops NaN, which is the quantile of an empty histogram.
			queries = append(queries, "("+variables.Replace(target.Expr)+") >= 0")
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	// Each metric is also asked for alone, since an "or" would hide one that does not exist.
	return append(queries, regexp.MustCompile(`skewmon_\w+`).FindAllString(string(text), -1)...)
}
