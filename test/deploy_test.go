package test

import (
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"
)

func lastPart(t *testing.T, path, separator string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text[strings.LastIndex(string(text), separator):])
}

// Under Parallel, a rolling update does not look at the other pods, and no disruption budget binds it.
func TestKubernetesDeletesNoPodWhileAnotherIsAway(t *testing.T) {
	var set struct {
		Spec struct {
			Policy   string                `yaml:"podManagementPolicy"`
			Strategy struct{ Type string } `yaml:"updateStrategy"`
		}
	}
	if err := yaml.Unmarshal([]byte(lastPart(t, "../deploy/kubernetes.yaml", "---")), &set); err != nil {
		t.Fatal(err)
	}
	if set.Spec.Policy == "Parallel" && set.Spec.Strategy.Type != "OnDelete" {
		t.Errorf("the StatefulSet has %+v", set.Spec)
	}
}

func TestTheImageHasATemporaryFolder(t *testing.T) {
	if stage := lastPart(t, "../Dockerfile", "\nFROM "); !strings.Contains(stage, " /tmp\n") {
		t.Errorf("its last stage is%s", stage)
	}
}
