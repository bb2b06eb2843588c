// Command interfacebench builds a ledger of a given size on one validator, and times the API's routes and
// the dovetail commands on it. It also times the launch, administration and devnet commands for a given
// number of validators. docs/performance.md has its usage.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

type options struct {
	executable, directory, nameFilter        string
	transferCount, firmCount, validatorCount int
	seed                                     uint64
}

// resolvePaths makes the paths valid in any working directory.
func (o *options) resolvePaths() (err error) {
	if o.executable, err = filepath.Abs(o.executable); err == nil {
		o.directory, err = filepath.Abs(o.directory)
	}
	return err
}

func main() {
	var o options
	flag.StringVar(&o.executable, "dovetail", "./dovetail", "`path` of the dovetail program")
	flag.StringVar(&o.directory, "dir", "", "`directory` of the development network")
	flag.IntVar(&o.transferCount, "transfers", 1000, "`number` of transfers; the same for build and measure")
	flag.Uint64Var(&o.seed, "seed", 1, "`seed` of the IDs, accounts and ranges that measure reads")
	flag.StringVar(&o.nameFilter, "only", "", "measure only the operations whose name contains this `text`")
	flag.IntVar(&o.firmCount, "firms", 4, "`number` of firms, for consortium")
	flag.IntVar(&o.validatorCount, "validators", 4, "`number` of validators, for consortium and devnet")
	flag.Parse()
	run := map[string]func(context.Context, *options) error{"build": buildLedger, "measure": measureLedger, "consortium": measureConsortium, "devnet": measureDevnet}[flag.Arg(0)]
	if run == nil || o.directory == "" || o.transferCount < 1 {
		fmt.Fprintln(os.Stderr, "usage: interfacebench -dovetail PATH -dir DIRECTORY [OPTION]... build|measure|consortium|devnet")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.resolvePaths()
	if err == nil {
		err = run(ctx, &o)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "interfacebench:", err)
		os.Exit(1)
	}
}
