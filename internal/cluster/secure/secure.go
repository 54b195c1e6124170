// Package secure creates and loads a cluster's credentials: a private
// certificate authority, the certificate with which nodes prove themselves to
// clients and to each other, and one token for each role.
//
// Secrets are only ever read from files, so that they stay out of process
// arguments, and no error or String method includes one.
package secure

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
)

// Role is what a token allows. Admin includes the others.
type Role string

// The roles. Public requests need no token.
const (
	Public Role = ""
	Send   Role = "send"
	Read   Role = "read"
	Admin  Role = "admin"
	// Apply is for changing rules. It has no token of its own: the admin's does, and a team's for its set.
	Apply Role = "apply"
)

// The files in a folder of credentials.
const (
	// AuthorityFile is the certificate that signed the nodes' own.
	AuthorityFile   = "ca.pem"
	certificateFile = "cert.pem"
	keyFile         = "key.pem"
	hashesFile      = "tokens.json"
	tokenFile       = "token"
	// HeaderFile holds the token as an HTTP header, for `curl -H @FILE`.
	HeaderFile = "header"
)

// peerName is in every node's certificate. Nodes and the project's clients
// verify it in place of a host name, so nodes can be added at any address.
const peerName = "node.skewmon.internal"

const hashesVersion = 1

// tokenHashes is the content of hashesFile. Nodes hold no usable token.
type tokenHashes struct {
	Version int               `json:"version"`
	SHA256  map[Role][]string `json:"sha256"`
}

// HashToken returns what is kept of a token.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// Node holds a node's credentials. A nil *Node is a node without security:
// it has no TLS, and allows everything.
type Node struct {
	authority   *x509.CertPool
	certificate tls.Certificate
	hashes      tokenHashes
}

// LoadNode reads the node folder that Create wrote. It returns nil for "".
func LoadNode(dir string) (*Node, error) {
	if dir == "" {
		return nil, nil //nolint:nilnil // A nil *Node is valid.
	}
	authority, err := loadAuthority(dir)
	if err != nil {
		return nil, err
	}
	n := &Node{authority: authority}
	if n.certificate, err = tls.LoadX509KeyPair(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile)); err != nil {
		return nil, fmt.Errorf("%s is not a node's credentials: %w", dir, err)
	}
	path := filepath.Join(dir, hashesFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(text, &n.hashes) != nil || n.hashes.Version != hashesVersion {
		return nil, fmt.Errorf("%s is not a version %d list of token hashes", path, hashesVersion)
	}
	return n, nil
}

func loadAuthority(dir string) (*x509.CertPool, error) {
	path := filepath.Join(dir, AuthorityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; name one of the folders inside the one that `skewmon secure` wrote", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return pool, nil
}

// ServerTLS configures the node's listener. Peers present a certificate, and
// clients do not.
func (n *Node) ServerTLS() *tls.Config {
	if n == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{n.certificate},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    n.authority,
	}
}

// PeerTLS configures the node's connections to other nodes.
func (n *Node) PeerTLS() *tls.Config {
	if n == nil {
		return nil
	}
	config := clientTLS(n.authority)
	config.Certificates = []tls.Certificate{n.certificate}
	return config
}

func clientTLS(authority *x509.CertPool) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authority, ServerName: peerName}
}

// IsPeer reports whether an accepted connection comes from a node of this cluster.
func (n *Node) IsPeer(state *tls.ConnectionState) bool {
	return n == nil || state != nil && len(state.VerifiedChains) > 0 && state.VerifiedChains[0][0].VerifyHostname(peerName) == nil
}

// Allows reports whether the token may act in the role.
func (n *Node) Allows(token string, role Role) bool {
	if n == nil || role == Public {
		return true
	}
	given, matches := []byte(HashToken(token)), 0
	for _, r := range []Role{role, Admin} {
		for _, hash := range n.hashes.SHA256[r] {
			matches += subtle.ConstantTimeCompare(given, []byte(hash))
		}
	}
	return matches > 0
}

// Client holds a client's credentials. The zero value has none.
type Client struct {
	TLS   *tls.Config
	Token string
}

// String keeps the token out of anything that prints a Client.
func (Client) String() string { return "client credentials" }

// LoadClient reads a role's folder that Create wrote. It returns none for "".
func LoadClient(dir string) (Client, error) {
	if dir == "" {
		return Client{}, nil
	}
	authority, err := loadAuthority(dir)
	if err != nil {
		return Client{}, err
	}
	token, err := os.ReadFile(filepath.Join(dir, tokenFile))
	if err != nil {
		return Client{}, fmt.Errorf("%s is not a client's credentials: %w", dir, err)
	}
	return Client{TLS: clientTLS(authority), Token: strings.TrimSpace(string(token))}, nil
}

// Equal reports whether two that were loaded have the same token and authority.
func (c Client) Equal(other Client) bool {
	return c.Token == other.Token && (c.TLS == other.TLS || c.TLS != nil && other.TLS != nil && c.TLS.RootCAs.Equal(other.TLS.RootCAs))
}

// IsLoopback reports whether HOST or HOST:PORT can only mean this machine.
// It looks up no name, because whoever owns a name can point it anywhere.
func IsLoopback(address string) bool {
	host := hostOf(address)
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

func hostOf(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return strings.Trim(address, "[]")
}

// ErrExposed is the refusal to listen on a network without credentials.
var ErrExposed = errors.New("anyone on the network could read, write and reconfigure the cluster; " +
	"run `skewmon secure` and pass --credentials, or accept that with --insecure")

// CheckListen refuses an address beyond loopback, unless the node has
// credentials or the operator has accepted the risk.
func CheckListen(address string, n *Node, insecure bool) error {
	if n != nil || insecure || IsLoopback(address) {
		return nil
	}
	return fmt.Errorf("will not listen on %s: %w", address, ErrExposed)
}
