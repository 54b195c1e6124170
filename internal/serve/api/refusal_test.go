package api_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestABodyThatIsCutShortMayBeSentAgain(t *testing.T) {
	for _, cause := range []error{os.ErrDeadlineExceeded, io.ErrUnexpectedEOF} {
		backend := new(apitest.Backend)
		body := io.MultiReader(strings.NewReader(line("a", 1)+line("a", 2)[:20]), iotest.ErrReader(cause))
		e := refusal(t, ask(api.New(backend, api.Options{}), "POST /v1/events", body), http.StatusRequestTimeout)
		if !e.Code.Temporary() || e.Outcome != api.Refused || len(backend.State().Events) > 0 {
			t.Errorf("%v gave %+v", cause, e)
		}
	}
}
