package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// A proxy or a gateway may answer in a node's place. Its 200 must not pass for success, nor its error for a node's last word.

const maxRedirects = 10

// followSameRequest follows a redirect only if that repeats the request. After a 301 or 302, a change would be repeated as a
// GET, which succeeds and does nothing.
func followSameRequest(next *http.Request, via []*http.Request) error {
	first := via[0]
	same := next.Method == first.Method && path.Base(next.URL.Path) == path.Base(first.URL.Path) && next.URL.RawQuery == first.URL.RawQuery
	exposesToken := first.URL.Scheme == "https" && next.URL.Scheme != "https"
	if !same || exposesToken || len(via) >= maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

// fromNode reports whether a node wrote an answer. One of the fifth release or before shows that only once it has a cluster.
func fromNode(response *http.Response) bool {
	return response.Header.Get(api.VersionHeader) != "" || response.Header.Get(api.ClusterHeader) != ""
}

func errNoNode(node, status string) error {
	return fmt.Errorf("%s answered %s, but not as a skewmon node does; is it one, or does a proxy want credentials?", node, status)
}

// failureOf reads any answer but a node's 200 to a request of so many bytes.
func failureOf(node string, response *http.Response, sent int) error {
	refusal := new(api.Error)
	err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(refusal)
	isRefusal := err == nil && refusal.Code != "" && (fromNode(response) || refusal.Code.HTTPStatus() == response.StatusCode)
	switch to := response.Header.Get("Location"); {
	case isRefusal && refusal.Code == api.CodeWrongCluster:
		return strangerError{node, refusal}
	case isRefusal:
		return refusal
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return api.Errorf(api.CodeTooLarge, "a proxy at %s refuses a request of %d bytes; raise its limit", node, sent)
	case to != "":
		// It is not final, since the next address may be a node's.
		message := fmt.Sprintf("%s answered %s, and the request cannot be repeated at %s; give a node's own address", node, response.Status, to)
		return &api.Error{Code: api.CodeInternal, Outcome: api.Refused, Message: message}
	default:
		return errNoNode(node, response.Status)
	}
}
