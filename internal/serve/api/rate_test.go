package api_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestARequestThatIsTooLargeIsNotChargedToItsToken(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	if err := secure.Create(keys, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := secure.LoadNode(filepath.Join(keys, "node"))
	if err != nil {
		t.Fatal(err)
	}
	for _, claimed := range []int64{api.MaxBodyBytes + 1, 1e15} {
		synctest.Test(t, func(t *testing.T) {
			team := grant.New(grant.Terms{Name: "radio", Processes: []string{"*"}, Rate: 1000})
			node := api.New(new(apitest.Backend), api.Options{Credentials: credentials, Grants: func(string) (*grant.Grant, error) { return team, nil }})
			request := httptest.NewRequest(http.MethodPost, "/v1/events", strings.NewReader(""))
			request.Header.Set("Authorization", "Bearer radio")
			request.ContentLength = claimed
			answer := httptest.NewRecorder()
			node.ServeHTTP(answer, request)
			if charged := team.Share(); answer.Code != http.StatusRequestEntityTooLarge || charged != 0 {
				t.Errorf("a claim of %d bytes got %d, and was charged %d", claimed, answer.Code, charged)
			}
			// A node of an earlier release passes such a claim on.
			team.Owe(5000, time.Now())
			team.Hear(claimed, time.Now())
			if team.Take("p", 1, time.Now) == nil {
				t.Errorf("a claim of %d bytes paid the token's debt", claimed)
			}
		})
	}
}
