// Ticker reports n = 0, 1, 2… as the process "go" until it is interrupted, and then prints how many states it has saved.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

func main() {
	running, _ := signal.NotifyContext(context.Background(), os.Interrupt)
	p, err := sdk.Connect(strings.Split(os.Getenv("SKEWMON_CLUSTER"), ","), "go")
	n := int64(0)
	for ; err == nil && running.Err() == nil; n++ {
		err = p.Set(sdk.Int("n", n))
		time.Sleep(5 * time.Millisecond)
	}
	if err == nil {
		err = p.Flush(context.Background())
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(n)
}
