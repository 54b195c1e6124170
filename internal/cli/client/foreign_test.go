package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func ignoreLine([]byte) error { return nil }

func TestAPageThatIsNoNodesIsNoAnswer(t *testing.T) {
	t.Parallel()
	for _, page := range []struct {
		status int
		body   string
	}{{200, ""}, {200, "<form>Sign in</form>"}, {200, "{}\n"}, {503, `{"code":"ServiceUnavailable"}`}, {502, `{"code":"bad_input"}`}} {
		c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(page.status)
			_, _ = io.WriteString(w, page.body)
		}))
		_, statusErr := c.Status(t.Context(), 0)
		for name, err := range map[string]error{
			"status": statusErr,
			"ready":  c.Ready(t.Context()),
			"retire": c.Call(t.Context(), http.MethodPost, "/v1/retire", nil, nil),
			"report": c.Lines(t.Context(), "/v1/report", nil, ignoreLine),
		} {
			// A sender must keep its events through a gateway's trouble.
			if err == nil || client.Final(err) {
				t.Errorf("%s of %v gave %v", name, page, err)
			}
		}
	}
}

func TestARedirectIsFollowedOnlyIfTheRequestStaysTheSame(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		status      int
		keepsQuery  bool
		saves, read bool
	}{{301, true, false, true}, {302, true, false, true}, {303, true, false, true}, {307, true, true, true}, {308, true, true, true}, {307, false, true, false}} {
		backend := new(apitest.Backend)
		node := httptest.NewServer(api.New(backend, api.Options{}))
		defer node.Close()
		behind := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			to := node.URL + r.URL.Path
			if c.keepsQuery {
				to = node.URL + r.URL.RequestURI()
			}
			http.Redirect(w, r, to, c.status)
		}))
		err := behind.Call(t.Context(), http.MethodPost, "/v1/events", []byte(line(1)), nil)
		if saved := len(backend.State().Events) == 1; saved != c.saves || saved != (err == nil) || !saved && !strings.Contains(err.Error(), node.URL) {
			t.Errorf("%+v: saved is %v, and the error %v", c, saved, err)
		}
		if _, err := behind.Status(t.Context(), 1); (err == nil) != c.read {
			t.Errorf("%+v: a read gave %v", c, err)
		}
	}
}

// earlier is a node of the fifth release or before, which named only its cluster, once it had one.
func earlier(cluster, body string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if cluster != "" {
			w.Header().Set(api.ClusterHeader, cluster)
		}
		fmt.Fprint(w, body)
	})
}

func TestAnEarlierReleasesNodeStillAnswers(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if saved, err := connect(t, earlier("1f", `{"saved":1}`)).Send(ctx, []byte(line(1))); saved != 1 || err != nil {
		t.Errorf("it saved %d: %v", saved, err)
	}
	if status, err := connect(t, earlier("", `{"node":"a:1","ready":false,"reason":"no quorum"}`)).Status(ctx, 0); status.Reason != "no quorum" || err != nil {
		t.Errorf("one with no cluster gave %+v: %v", status, err)
	}
}

func TestAnAnswerThatEndsInMidLineFails(t *testing.T) {
	t.Parallel()
	if err := connect(t, earlier("1f", "{}\n{")).Lines(t.Context(), "/v1/report", url.Values{}, ignoreLine); err == nil {
		t.Error("it passed for a whole one")
	}
}
