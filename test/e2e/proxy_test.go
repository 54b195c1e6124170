package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/secure"
)

// nginx puts a proxy in front of a node, and returns its address. Only the places
// of its own files differ from the defaults.
func nginx(t *testing.T, location string, node *local.Node) string {
	t.Helper()
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not installed")
	}
	port, err := local.Reserve("")
	must(t, err)
	t.Cleanup(port.Release)
	config := writeFile(t, "nginx.conf", fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  server { listen %s; location %s { proxy_pass http://%s/; } }
}`, port.Address, location, node.Address))
	launch(t, exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", filepath.Dir(config), "-c", config))
	proxied := client.New([]string{port.Address + location}, secure.Client{})
	await.Until(t, "nginx answers", func() bool { return proxied.Ready(t.Context()) == nil })
	return port.Address
}

func TestSendingAndFollowingBehindNginx(t *testing.T) {
	t.Parallel()
	address := nginx(t, "/", start(t, "[[a, b]]").Nodes[0])
	request, err := http.NewRequestWithContext(patiently(t), http.MethodGet, "http://"+address+"/v1/verdicts?follow=true", nil)
	must(t, err)
	follower, err := http.DefaultClient.Do(request)
	must(t, err)
	defer follower.Body.Close()

	// The second pair is in no rule, and only makes the file longer than nginx's 1 MiB.
	events := clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 1) + clashes(&tower{name: "x"}, &tower{name: "y"}, 0, 6000)
	run(t, command(t, nil, "send", "--cluster", address, writeFile(t, "events.jsonl", events)), 0)
	line, err := bufio.NewReader(follower.Body).ReadString('\n')
	must(t, err)
	expectText(t, line, `"certainty":"proven"`)
}

func TestPageBehindNginx(t *testing.T) {
	t.Parallel()
	// A browser tells a server less about a request's origin when that is plain HTTP beyond localhost.
	page, cluster := newTab(t, chromedp.Flag("host-resolver-rules", "MAP monitor.test 127.0.0.1"), chromedp.Flag("no-proxy-server", true)), start(t, "[[a, b]]")
	address := strings.Replace(nginx(t, "/skewmon/", cluster.Nodes[0]), "127.0.0.1", "monitor.test", 1)
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 1))
	page.do(chromedp.Navigate("http://" + address + "/skewmon/"))
	page.shows("#verdicts", "a – b")
	page.eval(`document.querySelector("#verdicts a").click()`)
	page.shows("#evidence", "It ended at")
	cluster.Nodes[0].Kill()
	page.shows("#trouble", "502")
}
