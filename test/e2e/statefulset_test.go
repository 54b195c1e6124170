package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
)

type httpProbe struct {
	Get struct{ Path, Scheme string } `yaml:"httpGet"`
}

type container struct {
	Args      []string
	Startup   httpProbe `yaml:"startupProbe"`
	Liveness  httpProbe `yaml:"livenessProbe"`
	Readiness httpProbe `yaml:"readinessProbe"`
}

func statefulSetContainer(t *testing.T) container {
	t.Helper()
	manifests, err := os.ReadFile("../../deploy/kubernetes.yaml")
	must(t, err)
	var set struct {
		Spec struct {
			Template struct {
				Spec struct{ Containers []container }
			}
		}
	}
	must(t, yaml.Unmarshal(manifests[strings.LastIndex(string(manifests), "---"):], &set))
	return set.Spec.Template.Spec.Containers[0]
}

// The pods run as processes, with loopback addresses for their names and folders for their volumes.
func TestTheStatefulSetsPodsAreAliveAloneAndReadyTogether(t *testing.T) {
	pod, keys := statefulSetContainer(t), filepath.Join(t.TempDir(), "keys")
	must(t, secure.Create(keys, []string{"127.0.0.1"}))
	addresses := localtest.Addresses(t, 3)
	startPod := func(i int) {
		places := []string{
			"0.0.0.0:7411", addresses[i], "/data", t.TempDir(), "/credentials", filepath.Join(keys, secure.NodeFolder),
			"/rules/rules.yaml", writeFile(t, "rules.yaml", clashRules("[[a, b]]")),
		}
		for n, address := range addresses {
			places = append(places, fmt.Sprintf("skewmon-%d.skewmon.radio.svc:7411", n), address)
		}
		variables := strings.NewReplacer("$(POD)", fmt.Sprintf("skewmon-%d", i), "$(NAMESPACE)", "radio")
		var args []string
		for _, arg := range pod.Args {
			args = append(args, strings.NewReplacer(places...).Replace(variables.Replace(arg)))
		}
		launch(t, command(t, nil, args...))
	}
	reader, err := secure.LoadClient(filepath.Join(keys, "read"))
	must(t, err)
	// A probe has no token.
	kubelet := http.Client{Transport: &http.Transport{TLSClientConfig: reader.TLS, DisableKeepAlives: true}}
	passes := func(i int, p httpProbe) bool {
		request, err := http.NewRequestWithContext(patiently(t), http.MethodGet, strings.ToLower(p.Get.Scheme)+"://"+addresses[i]+p.Get.Path, nil)
		must(t, err)
		response, err := kubelet.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}

	startPod(0)
	await.Until(t, "the first pod has started", func() bool { return passes(0, pod.Startup) })
	if alive, ready := passes(0, pod.Liveness), passes(0, pod.Readiness); !alive || ready {
		t.Errorf("alone, the first pod is alive: %v, and ready: %v", alive, ready)
	}
	startPod(1)
	startPod(2)
	for i := range addresses {
		await.Until(t, "each pod is ready", func() bool { return passes(i, pod.Readiness) && passes(i, pod.Liveness) })
	}
}
