// Command etcd watches the holders of a real etcd lock. It starts etcd and three
// workers, lets them hand the lock over cleanly, and then freezes a holder past
// its lease. etcd gives the lock to another, and skewmon proves that two held it.
//
//	skewmon up --rules examples/etcd/rules.yaml --data ./skewmon-data
//	go run ./examples/etcd
//	skewmon watch
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"

	"github.com/skewmon/skewmon/sdk"
)

var (
	cluster     = flag.String("cluster", cmp.Or(os.Getenv("SKEWMON_CLUSTER"), "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413"), "skewmon's nodes")
	credentials = flag.String("credentials", os.Getenv("SKEWMON_CREDENTIALS"), "the send folder, if the cluster is secured")
	handovers   = flag.Int("handovers", 12, "how many clean handovers come first")
	freeze      = flag.Bool("freeze", true, "then freeze a holder past its lease")
	locks       = flag.Int("locks", 1, "how many locks there are: 1, or at least 300 with the rules of many.yaml")
	workerName  = flag.String("worker", "", "run only the worker of this name, which releases the lock on Enter")
	etcdURL     = flag.String("etcd", "http://127.0.0.1:2379", "the etcd that -worker uses")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *locks != 1 && *locks < 3*takeEach {
		log.Fatalf("-locks must be 1, or at least %d", 3*takeEach)
	}
	run := direct
	if *workerName != "" {
		run = work
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func work() error {
	var options []sdk.Option
	if *credentials != "" {
		options = append(options, sdk.WithCredentials(*credentials))
	}
	monitor, err := sdk.Connect(strings.Split(*cluster, ","), *workerName, options...)
	if err != nil {
		return err
	}
	w := worker{*workerName, etcd(*etcdURL), monitor}
	if *locks > 1 {
		return (&owner{worker: w}).run(context.Background())
	}
	return w.run(context.Background())
}

func direct() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	s, err := newStage(ctx)
	defer s.close()
	if err == nil && *locks > 1 {
		err = s.tradeLocks()
	} else if err == nil {
		err = s.passLock()
	}
	if err != nil {
		return err
	}
	return s.finish()
}
