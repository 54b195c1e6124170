package transport

import (
	"io"
	"testing"
	"time"
)

func TestAMessageThatComesSlowlyIsAnnounced(t *testing.T) {
	r, w := io.Pipe()
	go func() {
		defer w.Close()
		for _, piece := range []string{"\x00\x00\x00\x06ab", "cd", "ef"} {
			_, _ = io.WriteString(w, piece)
			time.Sleep(2 * arrivingEvery)
		}
	}()
	var sofar, whole string
	_ = readMessages(r, func(message []byte) { whole = string(message) }, func(start []byte) { sofar = string(start) })
	if sofar != "abcd" || whole != "abcdef" {
		t.Errorf("it announced %q, and delivered %q", sofar, whole)
	}
}
