package secure_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/secure"
)

func create(t *testing.T, hosts ...string) (string, *secure.Node, secure.Client) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "new")
	created := secure.Create(dir, hosts)
	node, nodeErr := secure.LoadNode(filepath.Join(dir, secure.NodeFolder))
	admin, adminErr := secure.LoadClient(filepath.Join(dir, "admin"))
	if err := errors.Join(created, nodeErr, adminErr); err != nil {
		t.Fatal(err)
	}
	return dir, node, admin
}

// shake reports whether the handshake works, and whether the node sees a peer.
func shake(t *testing.T, node *secure.Node, config *tls.Config) (connected, peer bool) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := tls.Dial("tcp", listener.Addr().String(), config); err == nil {
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	server := tls.Server(conn, node.ServerTLS())
	return server.Handshake() == nil, node.IsPeer(new(server.ConnectionState()))
}

func TestOnlyThisClustersNodesArePeers(t *testing.T) {
	_, node, admin := create(t, "monitor.example:7411", "192.0.2.7")
	_, stranger, strangersClient := create(t)
	mixedUp := node.PeerTLS()
	mixedUp.Certificates = stranger.PeerTLS().Certificates
	named := func(host string) *tls.Config {
		config := admin.TLS.Clone()
		config.ServerName = host
		return config
	}
	for name, c := range map[string]struct {
		config          *tls.Config
		connected, peer bool
	}{
		"peer": {node.PeerTLS(), true, true}, "client": {admin.TLS, true, false},
		"another cluster's node": {mixedUp, false, false}, "another cluster's client": {strangersClient.TLS, false, false},
		"listed name": {named("monitor.example"), true, false}, "listed address": {named("192.0.2.7"), true, false},
		"other name": {named("other.example"), false, false},
	} {
		if connected, peer := shake(t, node, c.config); connected != c.connected || peer != c.peer {
			t.Errorf("%s: connected %v, peer %v", name, connected, peer)
		}
	}
}

func TestSecretsStayWhereTheyBelong(t *testing.T) {
	dir, _, admin := create(t)
	if printed := fmt.Sprintf("%v %+v", admin, &admin); strings.Contains(printed, admin.Token) {
		t.Error("printing credentials shows the token")
	}
	err := filepath.Walk(dir, func(path string, info fs.FileInfo, _ error) error {
		content, _ := os.ReadFile(path)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("others may read %s", path)
		}
		if strings.Contains(string(content), admin.Token) && filepath.Base(filepath.Dir(path)) != "admin" {
			t.Errorf("%s holds the admin token", path)
		}
		return nil
	})
	if err != nil || secure.Create(dir, nil) == nil {
		t.Errorf("walking gave %v, or the credentials were overwritten", err)
	}
}

func TestListeningBeyondLoopbackNeedsAChoice(t *testing.T) {
	_, node, _ := create(t)
	for address, exposed := range map[string]bool{
		"127.0.0.1:1": false, "127.8.0.1:1": false, "localhost:1": false, "[::1]:1": false,
		":1": true, "0.0.0.0:1": true, "[::]:1": true, "192.0.2.7:1": true, "monitor.example:1": true,
	} {
		if err := secure.CheckListen(address, nil, false); errors.Is(err, secure.ErrExposed) != exposed {
			t.Errorf("%s: %v", address, err)
		}
		if err := errors.Join(secure.CheckListen(address, node, false), secure.CheckListen(address, nil, true)); err != nil {
			t.Errorf("%s: %v", address, err)
		}
	}
}
