package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/grant"
)

// guard refuses requests that a foreign web page made a browser send, and
// those without a token for the role. A team's request is given its grant.
func (s *server) guard(role secure.Role, r *http.Request) (*http.Request, error) {
	credentials := s.options.Credentials
	// A page whose name was pointed at 127.0.0.1 counts as same-origin to the
	// browser. Only its Host header gives it away.
	if credentials == nil && !s.options.AnyHost && r.Host != "" && !secure.IsLoopback(r.Host) {
		return r, Errorf(CodeForbidden, "this node listens on loopback, and answers only to localhost or a loopback address, not %q", r.Host)
	}
	if crossOrigin(r) && (role != secure.Public || !loadsPage(r)) {
		return r, Errorf(CodeForbidden, "requests from another site's page are refused")
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	if credentials.Allows(token, role) {
		return r, nil
	}
	team, err := s.options.Grants(token)
	if err != nil {
		return r, err
	}
	if team != nil && (role == secure.Send && len(team.Processes) > 0 || (role == secure.Read || role == secure.Apply) && team.Set != "") {
		return r.WithContext(context.WithValue(r.Context(), grantKey{}, team)), nil
	}
	if role == secure.Apply {
		role = secure.Admin
	}
	if team != nil || credentials.Allows(token, secure.Send) || credentials.Allows(token, secure.Read) {
		return r, Errorf(CodeForbidden, "this request needs the %s token, and was made with another", role)
	}
	if secure.IsTeamToken(token) {
		return r, Errorf(CodeUnauthorized, "the token has been removed, or is another cluster's")
	}
	return r, Errorf(CodeUnauthorized, "this request needs the %s token, as \"Authorization: Bearer TOKEN\"", role)
}

type grantKey struct{}

// grantOf returns nil unless the request has a team's token.
func grantOf(r *http.Request) *grant.Grant {
	team, _ := r.Context().Value(grantKey{}).(*grant.Grant)
	return team
}

// CheckSender refuses a request whose token may not speak for a process.
func CheckSender(r *http.Request, process string) error {
	if err := grantOf(r).CheckProcess(process); err != nil {
		return &Error{Code: CodeForbidden, Outcome: Refused, Message: err.Error()}
	}
	return nil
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
