package api

import "github.com/dovetail-clearing/dovetail/internal/httplistener"

// Listener is an alias for one test of the connector.
type Listener = httplistener.Listener
