package rules

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

// Every open alert is saved with its labels, and a message has the annotations of up to a thousand.
const maxLabelBytes, maxAnnotationBytes = 512, 4096

// An alert has these of its own. A rule may replace only the summary.
var (
	ownLabels      = []string{"alertname", "episode", "likely", "node", "processes", "rule", "storm", "trouble"}
	ownAnnotations = []string{"cursor", "possible", "proven", "since", "subjects", "url"}
)

// labelName is what every release of Alertmanager takes. It refuses a whole message for one that is not.
var labelName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

// labels reads a rule's labels or annotations.
func (p *parser) labels(what string, to *map[string]string, taken []string, limit int) func(*yamlfile.Node) {
	return func(n *yamlfile.Node) {
		labels, size := map[string]string{}, 0
		p.Entries(n, what, func(key, value *yamlfile.Node) {
			name, ok := p.Text(key, "a name in "+what)
			switch {
			case !ok:
			case !labelName.MatchString(name) || strings.HasPrefix(name, "__"):
				p.Fail(key, "%s: the name %q may have only letters, digits and underscores, and may not start with a digit or two underscores", what, name)
			case slices.Contains(taken, name):
				p.Fail(key, "%s: alerts have their own %q; choose another name", what, name)
			default:
				labels[name], _ = p.Text(value, what+": "+name)
				size += len(name) + len(labels[name])
			}
		})
		if size > limit {
			p.Fail(n, "the %s take %d bytes; the limit is %d", what, size, limit)
		}
		if len(labels) > 0 {
			*to = labels
		}
	}
}

func appendLabels(b []byte, what string, labels map[string]string) []byte {
	if len(labels) == 0 {
		return b
	}
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		entries = append(entries, fmt.Sprintf("%q: %q", name, labels[name]))
	}
	return fmt.Appendf(b, "    %s: {%s}\n", what, strings.Join(entries, ", "))
}
