package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

const (
	// The first validator of this many firms runs. They hold enough stake to certify blocks.
	maxRunningCount = 8
	runningStake    = 1_000_000
	idleStake       = 500
	// timedFirmCount firms run a step one after another. Any others then run it in parallel, untimed.
	timedFirmCount = 3
)

// scope says which firms run a step.
type scope uint8

const (
	firstFirm scope = iota
	timedFirms
	runningFirms
	allFirms
)

// step is a command line, or a URL path of a running validator. Its output must contain expected.
type step struct {
	scope              scope
	template, expected string
}

// commandName matches the words of a template before its first argument.
var commandName = regexp.MustCompile(`^/\S+|^([a-z][a-z-]* )+`)

var launchSteps = []step{
	{allFirms, "keys init --firm-dir {firm} --validators {validator_count}", "administration"},
	{timedFirms, "keys generate {firm}/second.pem", "second.pem"},
	{timedFirms, "keys show {firm}/payment.pem {firm}/validators/0", "payment.pem"},
	{timedFirms, "keys certificate --access-key {firm}/access.pem --out {firm}/access.crt", "access.crt"},
	{timedFirms, "keys validator --key-dir {firm}/spare --network bench --out {firm}/registration.json", "registration.json"},
	{allFirms, "genesis member --firm-dir {firm} --network bench --name {name} --out members/{firm}.json {validators} --accounts first=0+count=10000+currency=USD+balance=1000", "Member hash"},
	{timedFirms, "genesis assemble --network bench --round-interval 250ms --out {firm}/members.json members/*", "{name}"},
	{allFirms, "genesis deal {launch}", "deal"},
	{allFirms, "genesis review {launch}", "review"},
	{timedFirms, "genesis answer {launch}", "No firm complained"},
	{allFirms, "genesis finalize {launch} --out {firm}/genesis.json", "hash is"},
	{timedFirms, "genesis status --members 0/members.json --exchange launch", "Confirmed by"},
	{timedFirms, "genesis inspect {firm}/genesis.json", "{name}"},
	{timedFirms, "genesis public {firm}/genesis.json --out {firm}/public.json", "public.json"},
}

var administrationSteps = []step{
	{timedFirms, "/v1/genesis", "parameters"},
	{timedFirms, "/v1/registry", "{name}"},
	{timedFirms, "/v1/epochs/0/snapshot", "validators"},
	{timedFirms, "/v1/diagnosis", "state"},
	{timedFirms, "/metrics", "dovetail_"},
	{timedFirms, "status {network}", "reachable"},
	{timedFirms, "account get {network} F{firm}-0", "1000"},
	{timedFirms, "transfer send {network} --key {firm}/payment.pem --id {id} --from F{firm}-1 --to F3-1 --currency USD --amount 1", "settled"},
	{timedFirms, "transfer receipt {network} --firm {firm} --out {firm}/receipt.json {id}", "settled"},
	{timedFirms, "verify receipt --genesis 0/genesis.json --trust-retired-keys {firm}/receipt.json", "is valid"},
	{timedFirms, "verify {network} --json", `"valid":true`},
	{timedFirms, "firm list {network}", "{name}"},
	{timedFirms, "firm open-accounts {network} {signer} --first 20000 --count 10000 --currency EUR", "height"},
	{timedFirms, "firm add-key {network} {signer} --role payment --new {firm}/second.pem", "height"},
	{timedFirms, "keys generate {firm}/third.pem", "public key"},
	{timedFirms, "firm rotate-key {network} {signer} --role payment --old {firm}/payment.pem --new {firm}/third.pem", "height"},
	{timedFirms, "firm revoke-key {network} {signer} --role payment --old {firm}/second.pem", "height"},
	{timedFirms, "firm set-address {network} {signer} --validator {validator} --address {address}", "height"},
	{timedFirms, "governance beacon plan {network} --out {firm}/plan.json", "plan.json"},
	{allFirms, "governance beacon deal {beacon}", "deal"},
	{allFirms, "governance beacon review {beacon}", "review"},
	{timedFirms, "governance beacon answer {beacon}", "No firm complained"},
	{allFirms, "governance beacon finalize {beacon} --out {firm}/beacon.json", "hash is"},
	{timedFirms, "governance beacon status --plan 0/plan.json --exchange beacon", "Confirmed by"},
	{timedFirms, "governance propose {network} --action set_beacon_key+file=0/beacon.json --out {firm}/proposal.json", "proposal.json"},
	{timedFirms, "governance inspect 0/proposal.json", "beacon"},
	{runningFirms, "governance sign 0/proposal.json --genesis 0/genesis.json {signer} --out approvals/{firm}.json", "approvals"},
	{firstFirm, "governance submit 0/proposal.json approvals/* {network} {signer}", "height"},
	{timedFirms, "firm rotate-validator-keys {network} {signer} --validator {validator} --registration {firm}/registration.json", "height"},
}

// consortium is a network that its firms launch with the commands, each in the directory named by its ID.
type consortium struct {
	*options
	runningCount int
	// ports has the peer addresses of the running validators, then their API addresses.
	ports *devnet.Reservation
	// idlePorts stays bound, so that packets for the validators that do not run reach no other program.
	idlePorts  *devnet.Reservation
	httpClient *http.Client
}

// measureConsortium prints a Markdown table of the launch and administration commands.
func measureConsortium(ctx context.Context, o *options) (err error) {
	if o.firmCount <= timedFirmCount || o.validatorCount < o.firmCount {
		return fmt.Errorf("-firms is %d and -validators is %d, expected over %d firms with a validator each", o.firmCount, o.validatorCount, timedFirmCount)
	}
	if err := os.Mkdir(o.directory, 0o755); err != nil {
		return err
	}
	c := &consortium{options: o, runningCount: min(o.firmCount, maxRunningCount), httpClient: client.NewHTTPClient(nil)}
	if c.ports, err = devnet.ReserveAddresses(2 * c.runningCount); err != nil {
		return err
	}
	defer c.ports.Release()
	if c.idlePorts, err = devnet.ReserveAddresses(o.validatorCount); err != nil {
		return err
	}
	defer c.idlePorts.Release()
	printHeader()
	if err := c.timeSteps(ctx, launchSteps); err != nil {
		return err
	}
	for firm := range c.runningCount {
		err = errors.Join(err, node.WriteConfig(c.getPath(firm, "node.json"), node.Config{
			GenesisFile: "genesis.json", KeyDirectory: "validators/0", DataDirectory: "data",
			PeerAddress: c.ports.Addresses[firm], APIAddress: c.ports.Addresses[c.runningCount+firm],
		}))
	}
	if err := errors.Join(err, c.timeSteps(ctx, []step{{runningFirms, "node init --config {firm}/node.json --launch-date {date}", "Initialized"}})); err != nil {
		return err
	}
	return c.timeRunningNetwork(ctx)
}

func (c *consortium) getPath(firm int, name string) string {
	return filepath.Join(c.directory, fmt.Sprint(firm), name)
}

func (c *consortium) getURL(firm int) string {
	return "http://" + c.ports.Addresses[c.runningCount+firm]
}

func (c *consortium) startValidator(firm int) (*cluster.Process, error) {
	return cluster.StartProcess([]string{c.executable, "node", "run", "--config", c.getPath(firm, "node.json")}, c.getPath(firm, "node.log"))
}

func (c *consortium) timeRunningNetwork(ctx context.Context) error {
	c.ports.Release()
	start := time.Now()
	var processes []*cluster.Process
	for firm := range c.runningCount {
		process, err := c.startValidator(firm)
		if err != nil {
			return err
		}
		defer process.Stop(stopGracePeriod)
		processes = append(processes, process)
	}
	if err := waitForResponse(ctx, processes[0], c.httpClient, c.getURL(0)+"/v1/blocks/1"); err != nil {
		return err
	}
	printRow("`node run`, until the first block", []time.Duration{time.Since(start)}, []int{0})
	if err := c.timeSteps(ctx, administrationSteps); err != nil {
		return err
	}
	for _, process := range processes {
		process.Stop(stopGracePeriod)
	}
	return c.timeRecovery(ctx)
}

// timeRecovery gives the first validator the data directory that it has after a lost disk.
func (c *consortium) timeRecovery(ctx context.Context) error {
	if err := os.RemoveAll(c.getPath(0, "data")); err != nil {
		return err
	}
	process, err := c.startValidator(0)
	if err != nil {
		return err
	}
	err = waitForResponse(ctx, process, c.httpClient, c.getURL(0)+"/healthz")
	if process.Stop(stopGracePeriod); err != nil {
		return err
	}
	return c.timeSteps(ctx, []step{{firstFirm, "node recover --config 0/node.json --min-height 0 --accept-fork-risk", "Authorized"}})
}

// buildPlaceholders returns the values of firm. The firms have equal numbers of validators, in order of ID.
func (c *consortium) buildPlaceholders(firm int) *strings.Replacer {
	first, end := firm*c.validatorCount/c.firmCount, (firm+1)*c.validatorCount/c.firmCount
	addresses, stakes := slices.Clone(c.idlePorts.Addresses[first:end]), slices.Repeat([]int{idleStake}, end-first)
	if firm < c.runningCount {
		addresses[0], stakes[0] = c.ports.Addresses[firm], runningStake
	}
	var validators strings.Builder
	for index, address := range addresses {
		fmt.Fprintf(&validators, " --validator address=%s+stake=%d", address, stakes[index])
	}
	return newPlaceholders(map[string]any{
		"firm": firm, "name": fmt.Sprintf("Firm%03d", firm), "date": time.Now().Format(time.DateOnly), "id": deriveTransfer(firm).ID,
		"validator": first, "address": addresses[0], "validator_count": end - first, "validators": validators.String(),
		"launch":  fmt.Sprintf("--members 0/members.json --exchange launch --firm-dir %d", firm),
		"beacon":  fmt.Sprintf("--plan 0/plan.json --exchange beacon --firm-dir %d", firm),
		"network": "--genesis 0/genesis.json --node " + c.getURL(0),
		"signer":  fmt.Sprintf("--firm %[1]d --key %[1]d/administration.pem", firm),
	})
}

// runCommand splits commandLine at spaces. In a word, + stands for a space, and * matches file names.
func (c *consortium) runCommand(ctx context.Context, commandLine string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.executable)
	command.Dir = c.directory
	for word := range strings.FieldsSeq(commandLine) {
		words := []string{strings.ReplaceAll(word, "+", " ")}
		if strings.Contains(word, "*") {
			words, _ = filepath.Glob(filepath.Join(c.directory, word)) // the patterns are well formed
		}
		command.Args = append(command.Args, words...)
	}
	return command.CombinedOutput()
}

func (c *consortium) runStep(ctx context.Context, s step, firm int) (output []byte, err error) {
	placeholders := c.buildPlaceholders(firm)
	if strings.HasPrefix(s.template, "/") {
		output, err = readURL(ctx, c.httpClient, c.getURL(0)+s.template)
	} else {
		output, err = c.runCommand(ctx, placeholders.Replace(s.template))
	}
	return output, checkOutput(s.template, output, err, placeholders.Replace(s.expected))
}

func (c *consortium) timeSteps(ctx context.Context, steps []step) error {
	for _, s := range steps {
		count := [...]int{firstFirm: 1, timedFirms: timedFirmCount, runningFirms: c.runningCount, allFirms: c.firmCount}[s.scope]
		var durations []time.Duration
		var byteCounts []int
		for firm := range min(count, timedFirmCount) {
			start := time.Now()
			output, err := c.runStep(ctx, s, firm)
			if err != nil {
				return err
			}
			durations, byteCounts = append(durations, time.Since(start)), append(byteCounts, len(output))
		}
		printRow("`"+strings.TrimSpace(commandName.FindString(s.template))+"`", durations, byteCounts)
		errs := parallel.CollectErrors(count-len(durations), func(index int) error {
			_, err := c.runStep(ctx, s, len(durations)+index)
			return err
		})
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
	return nil
}
