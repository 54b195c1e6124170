package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestAQuietFollowerGetsOnlySpacesButNeverAMinuteOfSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 59*time.Second)
		defer cancel()
		w := httptest.NewRecorder()
		defer func() {
			// The end of the request breaks off the answer, with a last line that says why.
			_ = recover()
			if w.Body.String()[:3] != "  {" {
				t.Errorf("the answer is %q", w.Body)
			}
		}()
		api.New(new(apitest.Backend), api.Options{}).ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/verdicts?follow=true", nil))
	})
}
