package experiment

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/skewmon/skewmon/internal/lab/scenario"
)

const manifestVersion = 1

// manifest is all that a run was made from.
type manifest struct {
	Version  int             `json:"version"`
	Seed     uint64          `json:"seed,string"`
	Engine   string          `json:"engine"`
	Scenario scenario.Source `json:"scenario"`
}

// Load returns the experiment that filled dir.
func Load(dir string) (*Experiment, error) {
	path := filepath.Join(dir, ManifestFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not the folder of a lab run: %w", dir, err)
	}
	var m manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if m.Version != manifestVersion || m.Engine != Sim && m.Engine != Live {
		return nil, fmt.Errorf("%s has version %d and engine %q, which this skewmon cannot replay", path, m.Version, m.Engine)
	}
	s, err := scenario.Parse(m.Scenario)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Experiment{Scenario: s, Seed: m.Seed, Engine: m.Engine}, nil
}

// Repeatable lists the files that a replay on the engine must give again, byte for byte.
func Repeatable(engine string) []string {
	if engine == Live {
		return []string{ScheduleFile}
	}
	return []string{ScheduleFile, ResultsFile, ReportFile}
}

// Digests sums those of the files that dir has.
func Digests(dir string, files []string) map[string]string {
	digests := map[string]string{}
	for _, name := range files {
		if f, err := os.Open(filepath.Join(dir, name)); err == nil {
			sum := sha256.New()
			if _, err := io.Copy(sum, f); err == nil {
				digests[name] = string(sum.Sum(nil))
			}
			f.Close()
		}
	}
	return digests
}
