package towers

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
)

// Epsilon is the skew that WriteRules declares.
const Epsilon = 5 * time.Millisecond

// SharedChannel is the towers' usual rule, as an item of a rules file's list.
const SharedChannel = "{name: shared-channel, over: neighbours, when: a.channel == b.channel}"

// WriteRules writes a topology file and a rules file into dir, and returns the
// path of the latter. Each rule is a YAML flow mapping, as SharedChannel is.
func WriteRules(dir string, g topology.Graph, rules ...string) (string, error) {
	var edges []byte
	for _, e := range g.Edges() {
		edges = fmt.Appendln(edges, e[0], e[1])
	}
	return WriteRulesOver(dir, edges, rules...)
}

// WriteRulesOver is WriteRules for the text of a topology file.
func WriteRulesOver(dir string, edges []byte, rules ...string) (string, error) {
	file := fmt.Appendf(nil, "epsilon: %v\ntopology: towers.txt\nrules:\n", Epsilon)
	for _, rule := range rules {
		file = fmt.Appendf(file, "  - %s\n", rule)
	}
	path := filepath.Join(dir, "rules.yaml")
	return path, errors.Join(os.WriteFile(filepath.Join(dir, "towers.txt"), edges, 0o600), os.WriteFile(path, file, 0o600))
}
