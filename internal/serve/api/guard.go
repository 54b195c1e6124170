package api

import (
	"net/http"
	"strings"

	"github.com/skewmon/skewmon/internal/cluster/secure"
)

// guard refuses requests that a foreign web page made a browser send, and
// those without a token for the role.
func (s *server) guard(role secure.Role, r *http.Request) error {
	credentials := s.options.Credentials
	// A page whose name was pointed at 127.0.0.1 counts as same-origin to the
	// browser. Only its Host header gives it away.
	if credentials == nil && !s.options.AnyHost && r.Host != "" && !secure.IsLoopback(r.Host) {
		return Errorf(CodeForbidden, "this node listens on loopback, and answers only to localhost or a loopback address, not %q", r.Host)
	}
	if crossOrigin(r) && (role != secure.Public || !loadsPage(r)) {
		return Errorf(CodeForbidden, "requests from another site's page are refused")
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	switch {
	case credentials.Allows(token, role):
		return nil
	case credentials.Allows(token, secure.Send) || credentials.Allows(token, secure.Read):
		return Errorf(CodeForbidden, "this request needs the %s token, and was made with another", role)
	default:
		return Errorf(CodeUnauthorized, "this request needs the %s token, as \"Authorization: Bearer TOKEN\"", role)
	}
}

// loadsPage reports whether a browser may be following a link, or fetching the page's
// scripts. Over plain HTTP it does not say which, and gives those scripts an Origin
// that no longer matches once a proxy has rewritten Host.
func loadsPage(r *http.Request) bool {
	mode := r.Header.Get("Sec-Fetch-Mode")
	return mode == "navigate" || mode == "" && r.Header.Get("Sec-Fetch-Site") == ""
}

// crossOrigin is stricter than http.CrossOriginProtection, which lets every GET through.
func crossOrigin(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	return origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host
}
