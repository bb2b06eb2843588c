// Package client is the Go client of a Dovetail validator's HTTP API. It has an alias for each of the API's types in package wire.
//
// A Client signs through crypto.Signer, shares signatures and requests among concurrent calls, sends the same signed bytes to
// another validator when one fails or is late, never sees the ledger shrink when it changes validator,
// and tells a definite outcome from an unknown one.
// It believes the validators in Config.URLs; package verify checks a receipt without that trust.
package client

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Defaults of Config.
const (
	DefaultExpiry         = 2 * time.Minute
	DefaultAttemptTimeout = 5 * time.Second
)

// Config configures a Client. Only URLs is required for reads.
type Config struct {
	// URLs are the base URLs of the firm's validators, in order of preference. A high rate is spread over several.
	URLs []string
	// FallbackURLs are validators of other firms. Transfers go there while no validator of URLs works. Their
	// answers count only once Verifier has checked them. For an answer without a proof, the client asks a validator of URLs.
	FallbackURLs []string
	// Verifier is required with FallbackURLs: new(verify.BlockVerifier).
	Verifier Verifier
	// Network is the genesis hash. Signing requires it. If it is set, a validator of another network is
	// never believed.
	Network protocol.Network
	// Firm and Signer sign transactions: a payment key for transfers, an administration key for operations.
	Firm   protocol.FirmID
	Signer crypto.Signer
	// AccessKey authenticates the firm at "https" URLs.
	AccessKey crypto.Signer
	// RootCAs verifies the validators' certificates. The default is the system's pool.
	RootCAs *x509.CertPool
	// HTTPClient, if set, replaces the client built from AccessKey and RootCAs.
	HTTPClient *http.Client
	// Expiry is the time from signing, or from the ledger's time if that is known to be later, until the last block timestamp at
	// which a transaction can take a position. Only StatusExpired shows that it has passed; a wall clock does not.
	Expiry time.Duration
	// AttemptTimeout is the time after which the client gives up on a validator that does not answer.
	AttemptTimeout time.Duration
	// ReadAttempts bounds the requests for one read. With 0, a read retries until its context ends.
	ReadAttempts int
	// AllowStale lets a read fall back to a validator that is removed, cut off or far behind.
	AllowStale bool
	// OnStaleRead, unless nil, is called before a read returns an answer that may not be current: no validator
	// has a recent block. headAge is the age of the latest block at url.
	OnStaleRead func(url string, headAge time.Duration)
	// CertifyRejections makes the ledger reject a transfer with an unknown account or the wrong currency, which a validator
	// would otherwise refuse if the firm may read the account. That uses up the ID, and is final even if another process has
	// sent the transfer too.
	CertifyRejections bool
	// MinHeight is the value of Client.MinHeight that an earlier run saved.
	MinHeight uint64
	// MinLedgerTime is a time that the ledger has shown. Expiries count from it while the clock is behind it.
	MinLedgerTime protocol.Time
}

// Client is safe for concurrent use.
type Client struct {
	config    Config
	endpoints []Endpoint
	preferred atomic.Int64 // index in endpoints
	// submissionCount gives each submission its order.
	submissionCount atomic.Uint64
	minHeight       atomic.Uint64
	// ledgerTime is the latest that a validator of Config.URLs has reported.
	ledgerTime atomic.Uint64

	mutex      sync.Mutex
	unresolved map[protocol.TransferKey]unresolvedID
	// Operations have their own dispatcher, so that a key revocation never waits behind payments.
	transfers, operations *dispatcher
	confirmer             confirmer
	bundler               bundler
	pruneAt               int // the size of unresolved that triggers the next pruning
}

// New returns a client. With Config.FallbackURLs, it reads a header in the background every 10 s, until Close.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("client.Config.URLs is empty, expected at least one validator URL")
	}
	if config.Expiry < 0 || config.AttemptTimeout < 0 {
		return nil, fmt.Errorf("expiry %s and attempt timeout %s must not be negative", config.Expiry, config.AttemptTimeout)
	}
	if len(config.FallbackURLs) > 0 && (config.Verifier == nil || config.Network == protocol.Network{}) {
		return nil, errors.New("client.Config.FallbackURLs requires Network and Verifier, such as new(verify.BlockVerifier)")
	}
	config.Expiry = cmp.Or(config.Expiry, DefaultExpiry)
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, DefaultAttemptTimeout)
	if config.HTTPClient == nil {
		tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: config.RootCAs}
		if config.AccessKey != nil {
			certificate, err := NewAccessCertificate(config.AccessKey)
			if err != nil {
				return nil, err
			}
			tlsConfig.Certificates = []tls.Certificate{certificate}
		}
		config.HTTPClient = NewHTTPClient(tlsConfig)
	}
	c := &Client{config: config, unresolved: make(map[protocol.TransferKey]unresolvedID)}
	c.minHeight.Store(config.MinHeight)
	c.observeLedgerTime(config.MinLedgerTime)
	var endpoints []Endpoint
	for _, text := range slices.Concat(config.URLs, config.FallbackURLs) {
		parsed, err := url.Parse(text)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return nil, fmt.Errorf("validator URL %q is invalid, expected a form such as http://127.0.0.1:7400", text)
		}
		endpoint := Endpoint{URL: strings.TrimRight(text, "/"), HTTPClient: config.HTTPClient}
		if config.Network != (protocol.Network{}) {
			endpoint.Network = config.Network.String()
		}
		endpoints = append(endpoints, endpoint)
	}
	c.endpoints, c.confirmer.fallbacks = endpoints[:len(config.URLs)], endpoints[len(config.URLs):]
	c.confirmer.client, c.bundler.client = c, c
	c.confirmer.headers, c.confirmer.retryTimes = make(map[uint64]*protocol.Header), make(map[string]time.Time)
	c.transfers, c.operations = newDispatcher(c, c.confirmer.fallbacks), newDispatcher(c, nil)
	c.confirmer.startRefresh()
	return c, nil
}

// Close ends background reads and closes idle connections. A later call opens them again.
func (c *Client) Close() {
	c.mutex.Lock()
	if c.confirmer.stopRefresh != nil {
		c.confirmer.stopRefresh()
		c.confirmer.stopRefresh = nil
	}
	c.mutex.Unlock()
	c.config.HTTPClient.CloseIdleConnections()
}

// MinHeight returns the greatest height that the client has seen. Every request carries it.
func (c *Client) MinHeight() uint64 { return c.minHeight.Load() }

// RaiseMinHeight makes later reads reflect at least the block at height, such as one that another client has seen.
func (c *Client) RaiseMinHeight(height uint64) { c.observeHeight(height) }

func (c *Client) observeHeight(height uint64) { storeMax(&c.minHeight, height) }

func (c *Client) observeLedgerTime(ledgerTime protocol.Time) {
	storeMax(&c.ledgerTime, uint64(max(ledgerTime, 0)))
}

func (c *Client) getLedgerTime() protocol.Time { return protocol.Time(c.ledgerTime.Load()) }

func storeMax(target *atomic.Uint64, value uint64) {
	for {
		current := target.Load()
		if value <= current || target.CompareAndSwap(current, value) {
			return
		}
	}
}
