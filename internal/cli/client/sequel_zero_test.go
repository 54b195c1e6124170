package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestALongTraceMayHaveEmptySequels(t *testing.T) {
	for _, empty := range []string{"0", "null"} {
		var trace strings.Builder
		for seq := int64(1); seq <= 2000; seq++ {
			fmt.Fprintf(&trace, `{"process":"a","seq":%d,"time":%d,"sequel":%s}`+"\n", seq, 1790000000000000000+seq, empty)
		}
		c := connect(t, api.New(new(apitest.Backend), api.Options{}))
		options := client.Upload{Timeout: time.Minute, Sequels: client.ReadSequels(strings.NewReader(trace.String()))}
		if saved, err := c.Upload(t.Context(), strings.NewReader(trace.String()), options); saved != 2000 {
			t.Errorf("with %s, %d are saved: %v", empty, saved, err)
		}
	}
}
