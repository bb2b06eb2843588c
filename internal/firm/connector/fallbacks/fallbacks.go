// Package fallbacks reads other firms' validators. Their answers are unverified, so none affects a later request, as a height
// does in a client.Client.
package fallbacks

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
)

// Set has an endpoint for each --fallback-node.
type Set []client.Endpoint

// NewSet returns the endpoints of config.FallbackURLs, with the credentials of config.
func NewSet(config client.Config) (set Set, _ error) {
	if config.HTTPClient == nil && len(config.FallbackURLs) > 0 {
		tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: config.RootCAs}
		if config.AccessKey != nil {
			certificate, err := client.NewAccessCertificate(config.AccessKey)
			if err != nil {
				return nil, err
			}
			tlsConfig.Certificates = []tls.Certificate{certificate}
		}
		config.HTTPClient = client.NewHTTPClient(tlsConfig)
	}
	for _, url := range config.FallbackURLs {
		set = append(set, client.Endpoint{URL: strings.TrimRight(url, "/"), HTTPClient: config.HTTPClient, Network: config.Network.String()})
	}
	return set, nil
}

// Close closes the idle connections.
func (s Set) Close() {
	for _, endpoint := range s {
		endpoint.HTTPClient.CloseIdleConnections()
	}
}

// ReadRegistries returns each fallback's registry, or nil for one that fails.
func (s Set) ReadRegistries(ctx context.Context) []*client.Registry {
	registries := make([]*client.Registry, len(s))
	var readers sync.WaitGroup
	for index := range s {
		readers.Go(func() {
			if registry := new(client.Registry); s[index].Get(ctx, "/v1/registry", nil, registry) == nil {
				registries[index] = registry
			}
		})
	}
	readers.Wait()
	return registries
}

// IsAnyReady reports whether a fallback answers reads, accepts the connector's access key, and can deliver transactions.
func (s Set) IsAnyReady(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan bool, len(s))
	for index := range s {
		go func() {
			isAnswered := func(path string, result any) bool { return s[index].Get(ctx, path, nil, result) == nil }
			results <- isAnswered("/v1/status", new(client.Status)) && isAnswered("/v1/versions", new(client.Versions)) && isAnswered("/readyz", new(client.Health))
		}()
	}
	for range s {
		if <-results {
			return true
		}
	}
	return false
}
