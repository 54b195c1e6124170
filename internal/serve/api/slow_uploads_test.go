package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestUploadsThatSendNothingRefuseNoOtherSender(t *testing.T) {
	answer := httptest.NewRecorder()
	synctest.Test(t, func(*testing.T) {
		node := api.New(new(apitest.Backend), api.Options{AnyHost: true})
		for range 8 {
			ours, theirs := net.Pipe()
			defer ours.Close()
			_ = http.Serve(&oneConn{theirs}, node)
			_, _ = io.WriteString(ours, fmt.Sprintf("POST /v1/events HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", api.MaxBodyBytes))
		}
		synctest.Wait()
		node.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/v1/events", strings.NewReader("\n")))
	})
	if answer.Code != http.StatusOK {
		t.Error(answer.Body)
	}
}

func TestOneTeamsStalledUploadsLeaveRoomForAnother(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	if err := secure.Create(keys, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := secure.LoadNode(filepath.Join(keys, "node"))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		teams := map[string]*grant.Grant{}
		for _, name := range []string{"radio", "db"} {
			teams[name] = grant.New(grant.Terms{Name: name, Processes: []string{"*"}})
		}
		node := api.New(new(apitest.Backend), api.Options{Credentials: credentials, Grants: func(token string) (*grant.Grant, error) { return teams[token], nil }})
		post := func(team string, body io.Reader) int {
			request, answer := httptest.NewRequest(http.MethodPost, "/v1/events", body), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+team)
			node.ServeHTTP(answer, request)
			return answer.Code
		}
		for range 2100 {
			stalled, sender := io.Pipe()
			defer sender.Close()
			go post("radio", stalled)
		}
		synctest.Wait()
		if own, other := post("radio", strings.NewReader("\n")), post("db", strings.NewReader("\n")); own != http.StatusTooManyRequests || other != http.StatusOK {
			t.Errorf("the team gets %d, and another %d", own, other)
		}
	})
}
