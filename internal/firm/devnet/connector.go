package devnet

import (
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ManifestConnector describes the connector process of one firm.
type ManifestConnector struct {
	URL       string `json:"url"`
	TokenFile string `json:"token_file"`
	PID       int    `json:"pid"`
	// Command starts the connector again.
	Command []string `json:"command"`
}

// GetConnectorPath returns the path of the file of firm's connector with extension, such as "token".
func GetConnectorPath(directory string, firm protocol.FirmID, extension string) string {
	return filepath.Join(GetFirmDirectory(directory, firm), "connector."+extension)
}

// GetRoutingTablePath returns the path of the routing table that the connectors of a development network share.
func GetRoutingTablePath(directory string) string { return filepath.Join(directory, "routing.csv") }
