package secure

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// NodeFolder is the folder that Create writes for nodes. Each role's folder
	// has the role's name.
	NodeFolder = "node"
	// Variable is the environment variable that names a folder of credentials.
	Variable = "SKEWMON_CREDENTIALS"

	// Certificates are valid from well before they are made, because the
	// machines that check them are the ones whose clocks are in doubt.
	validBefore = 30 * 24 * time.Hour
	validFor    = 10 * 365 * 24 * time.Hour
)

// Create writes new credentials into dir, which must be new or empty. Browsers
// and curl check the nodes' certificate against hosts, to which loopback is added.
//
// The authority's key is not kept, so nobody can issue another certificate.
func Create(dir string, hosts []string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and replacing credentials would lock out whoever uses them; name a new folder", dir)
	}
	authority, certificate, key, err := issue(hosts)
	if err != nil {
		return err
	}
	files := map[string][]byte{
		filepath.Join(NodeFolder, AuthorityFile):   authority,
		filepath.Join(NodeFolder, certificateFile): certificate,
		filepath.Join(NodeFolder, keyFile):         key,
	}
	hashes := tokenHashes{Version: hashesVersion, SHA256: map[Role][]string{}}
	for _, role := range []Role{Send, Read, Admin} {
		token := "skewmon-" + string(role) + "-" + rand.Text()
		hashes.SHA256[role] = []string{HashToken(token)}
		maps.Copy(files, clientFiles(string(role), authority, token))
	}
	if files[filepath.Join(NodeFolder, hashesFile)], err = json.MarshalIndent(hashes, "", "  "); err != nil {
		return err
	}
	return writeFiles(dir, files)
}

const teamPrefix = "skewmon-team-"

// IsTeamToken reports whether a token has the form of those that the cluster itself keeps.
func IsTeamToken(token string) bool { return strings.HasPrefix(token, teamPrefix) }

// CreateTeam writes a new token into a new folder, with the authority of another folder, and returns its hash.
func CreateTeam(dir, like string) (hash string, err error) {
	if _, err := loadAuthority(like); err != nil {
		return "", err
	}
	authority, err := os.ReadFile(filepath.Join(like, AuthorityFile))
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return "", fmt.Errorf("%w; name a new folder with --dir", err)
	}
	token := teamPrefix + rand.Text()
	return HashToken(token), writeFiles(dir, clientFiles("", authority, token))
}

func clientFiles(folder string, authority []byte, token string) map[string][]byte {
	return map[string][]byte{
		filepath.Join(folder, AuthorityFile): authority,
		filepath.Join(folder, tokenFile):     []byte(token + "\n"),
		filepath.Join(folder, HeaderFile):    []byte("Authorization: Bearer " + token + "\n"),
	}
}

func writeFiles(dir string, files map[string][]byte) error {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, files[name], 0o600); err != nil {
			return err
		}
	}
	return nil
}

// issue makes an authority and the nodes' certificate and key, each as PEM.
func issue(hosts []string) (authority, certificate, key []byte, err error) {
	authorityKey, err1 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	nodeKey, err2 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(err1, err2); err != nil {
		return nil, nil, nil, err
	}
	parent, leaf := template("skewmon cluster authority"), template("skewmon node")
	parent.IsCA, parent.MaxPathLenZero, parent.KeyUsage = true, true, x509.KeyUsageCertSign
	leaf.KeyUsage = x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range slices.Concat([]string{peerName, "localhost", "127.0.0.1", "::1"}, hosts) {
		if ip := net.ParseIP(hostOf(host)); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, hostOf(host))
		}
	}
	if authority, err = x509.CreateCertificate(rand.Reader, parent, parent, &authorityKey.PublicKey, authorityKey); err != nil {
		return nil, nil, nil, err
	}
	// Parsing yields the key identifier, which strict verifiers want in the leaf.
	if parent, err = x509.ParseCertificate(authority); err != nil {
		return nil, nil, nil, err
	}
	certificate, err1 = x509.CreateCertificate(rand.Reader, leaf, parent, &nodeKey.PublicKey, authorityKey)
	key, err2 = x509.MarshalPKCS8PrivateKey(nodeKey)
	return toPEM("CERTIFICATE", authority), toPEM("CERTIFICATE", certificate), toPEM("PRIVATE KEY", key), errors.Join(err1, err2)
}

func template(name string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: now.Add(-validBefore), NotAfter: now.Add(validFor),
		BasicConstraintsValid: true,
	}
}

func toPEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}
