package connector

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	monitorInterval = 2 * time.Second
	// monitorTimeout lets a read pass one validator that does not answer.
	monitorTimeout = 10 * time.Second
)

// health is the result of one check.
type health struct {
	// cause says why the connector cannot pay, or is empty. It is public, so it names no address.
	cause string
	// isValidatorReachable is about the validators that the firm trusts, which all reads need.
	isValidatorReachable bool
	// activeVersion and nextVersion are the latest known. nextVersion is the pending one, if there is any.
	activeVersion, nextVersion protocol.Version
}

// balanceThreshold is one element of Config.LowBalances.
type balanceThreshold struct {
	account  protocol.AccountID
	currency protocol.Currency
	amount   protocol.Amount
}

// monitor has the state behind /readyz and the metrics.
type monitor struct {
	// validators tries each --node once.
	validators *client.Client
	thresholds []balanceThreshold
	balances   *prometheus.GaugeVec

	health atomic.Pointer[health]
	// listener is set once the connector serves.
	listener atomic.Pointer[httplistener.Listener]
}

func newMonitor(config *Config) (_ *monitor, err error) {
	m := new(monitor)
	m.health.Store(&health{cause: "the connector has not reached a validator yet"})
	for _, text := range config.LowBalances {
		account, money, _ := strings.Cut(text, "=")
		var threshold balanceThreshold
		if err := threshold.account.UnmarshalText([]byte(account)); err != nil || threshold.account.Firm() != config.Client.Firm {
			return nil, fmt.Errorf("--low-balance is %.60q, expected a form such as F%d-1=USD:1000.50", text, config.Client.Firm)
		}
		if threshold.currency, threshold.amount, err = amounts.ParseWithCurrency(money); err != nil {
			return nil, fmt.Errorf("--low-balance of %s: %w", threshold.account, err)
		}
		m.thresholds = append(m.thresholds, threshold)
	}
	probe := config.Client
	probe.FallbackURLs, probe.ReadAttempts = nil, len(probe.URLs)
	m.validators, err = client.New(probe)
	return m, err
}

// readVersions succeeds if a validator of ledger answers reads, and accepts the connector's access key.
func readVersions(ctx context.Context, ledger *client.Client) (*client.Versions, error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	if _, err := ledger.GetStatus(ctx); err != nil {
		return nil, err
	}
	return ledger.GetVersions(ctx)
}

// checkLedger updates the readiness, and logs each change.
func (c *Connector) checkLedger(ctx context.Context) {
	m, previous := c.monitor, c.monitor.health.Load()
	current := &health{activeVersion: previous.activeVersion, nextVersion: previous.nextVersion}
	versions, err := readVersions(ctx, m.validators)
	if err == nil {
		if current.activeVersion, current.nextVersion = versions.Active, versions.Active; versions.Pending != nil {
			current.nextVersion = versions.Pending.Version
		}
		err = m.validators.CheckReadiness(ctx)
	}
	current.isValidatorReachable = err == nil
	// Payments through a fallback need the keys, the time and a header that an own validator has shown.
	if err != nil && (versions != nil || c.keyring.HasReadRegistry() && c.head.GetCached() != nil) {
		probeContext, cancel := context.WithTimeout(ctx, monitorTimeout)
		defer cancel()
		if c.fallbacks.IsAnyReady(probeContext) {
			err = nil
		}
	}
	opener, ownKey, isPublished := c.keyring.GetKeys()
	auditErr, signerErr := c.auditLog.Err(), c.config.checkSignerHealth()
	switch {
	case ctx.Err() != nil:
		return
	case !current.activeVersion.IsSupported():
		current.cause = fmt.Sprintf("the network runs protocol version %s, and this release supports up to %s; upgrade the connector", current.activeVersion, protocol.GetLatestVersion())
	case err != nil:
		current.cause = "no validator is reachable and ready"
	case c.isTokenFileUnreadable():
		current.cause = newTokenFileProblem().Detail
	case auditErr != nil:
		current.cause, err = "the audit log cannot be written", auditErr
	case signerErr != nil:
		current.cause, err = "the HSM does not sign with the payment key", signerErr
	case c.hasUnregisteredPaymentKey():
		current.cause = fmt.Sprintf("--key is not a current payment key of firm %d", c.config.Client.Firm)
	case isPublished && !opener.HasKey(ownKey):
		current.cause = customerdata.ErrKeyNotHeld.Error()
	}
	m.health.Store(current)
	if current.cause != previous.cause && current.cause != "" {
		c.logger.Warn("not ready", "cause", current.cause, "error", err)
	} else if current.cause != previous.cause {
		c.logger.Info("ready")
	}
	if current.nextVersion != previous.nextVersion && !current.nextVersion.IsSupported() {
		c.logger.Error("upgrade required: this release lacks a protocol version that governance has scheduled", "version", current.nextVersion)
	}
}

func (c *Connector) getHealth(call *call) error {
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, client.Health{Status: "ok"})
	return nil
}

func (c *Connector) getReadiness(call *call) error {
	if cause := c.monitor.health.Load().cause; cause != "" {
		return problems.New(client.CodeUnavailable, "%s", cause)
	}
	return c.getHealth(call)
}

// readBalances removes a balance that it cannot read, so that no old one passes for current.
func (c *Connector) readBalances(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	for _, threshold := range c.monitor.thresholds {
		labels := threshold.listLabels()
		if account, err := c.monitor.validators.GetAccount(ctx, threshold.account); err == nil && account.Currency == threshold.currency {
			c.monitor.balances.WithLabelValues(labels...).Set(convertToMajor(account.Balance, account.Currency))
		} else {
			c.monitor.balances.DeleteLabelValues(labels...)
		}
	}
}

func (t *balanceThreshold) listLabels() []string {
	return []string{t.account.String(), t.currency.String()}
}

func convertToMajor(amount protocol.Amount, currency protocol.Currency) float64 {
	exponent, _ := money.GetExponent(currency)
	return float64(amount) / math.Pow10(exponent)
}

func (c *Connector) computeDailyLimitRatio() (ratio float64) {
	for _, total := range c.auditLog.ListTotals() {
		for _, limited := range *c.tokens.Load() {
			if limit := limited.DailyLimits[total.Currency]; limit > 0 && limited.Name == total.Token {
				used, _ := total.Amount.Int().Float64()
				ratio = max(ratio, used/float64(limit))
			}
		}
	}
	return ratio
}

func (c *Connector) registerMetrics() {
	m, factory := c.monitor, promauto.With(c.metrics)
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dovetail_connector_" + name, Help: help}, read)
	}
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("ready", "1 if /readyz succeeds.", func() bool { return m.health.Load().cause == "" })
	addFlag("validator_reachable", "1 if a validator of --node is reachable and ready.", func() bool { return m.health.Load().isValidatorReachable })
	addFlag("upgrade_required", "1 if this release lacks the active or a scheduled protocol version.", func() bool { return !m.health.Load().nextVersion.IsSupported() })
	addFlag("file_error", "1 if the token file, routing table, encryption keys or audit log had an error at the last reload.", c.hasFileError)
	addGauge("memory_budget_ratio", "The reserved part of the memory budget.", func() float64 { return float64(c.budget.GetUsedBytes()) / float64(c.budget.Limit) })
	addGauge("tls_certificate_expiry_timestamp_seconds", "When the listener's certificate chain expires, or +Inf without TLS.", func() float64 {
		if listener := m.listener.Load(); listener != nil && listener.GetCertificate() != nil {
			return float64(listener.GetCertificate().NotAfter.Unix())
		}
		return math.Inf(1)
	})
	addGauge("max_daily_limit_ratio", "The largest part of this connector's share of a daily_limit that a token has used.", c.computeDailyLimitRatio)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "dovetail_connector_dropped_log_lines_total", Help: "Log lines that standard error did not take in time."},
		func() float64 { return float64(c.config.LogOutput.CountDroppedLines()) })
	c.refusals = factory.NewCounterVec(prometheus.CounterOpts{Name: "dovetail_connector_problems_total", Help: "Requests that got a problem, by its code."}, []string{"code"})
	labels := []string{"account", "currency"}
	m.balances = factory.NewGaugeVec(prometheus.GaugeOpts{Name: "dovetail_connector_balance", Help: "The balance of an account of --low-balance, in major units."}, labels)
	thresholds := factory.NewGaugeVec(prometheus.GaugeOpts{Name: "dovetail_connector_low_balance_threshold", Help: "The threshold of --low-balance, in major units."}, labels)
	for _, threshold := range m.thresholds {
		thresholds.WithLabelValues(threshold.listLabels()...).Set(convertToMajor(threshold.amount, threshold.currency))
	}
}
