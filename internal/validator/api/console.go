package api

import (
	"net/http"

	"github.com/dovetail-clearing/dovetail/internal/validator/console"
)

// newConsoleRoute returns the route of the console's files, which openapi.json does not describe.
func newConsoleRoute() route {
	return route{method: http.MethodGet, path: console.Path, isPublic: true, gate: gateNever, handle: (*Server).getConsoleFile}
}

func (r *route) isConsole() bool { return r.path == console.Path }

func (s *Server) getConsoleFile(c *call) error {
	console.ServeFile(c.writer, c.request)
	return nil
}
