package devnet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ManifestName is the name of the manifest file in a development network's directory.
const ManifestName = "devnet.json"

// Manifest describes a running development network. Its paths are absolute.
type Manifest struct {
	Genesis    string              `json:"genesis"`
	Validators []ManifestValidator `json:"validators"`
	// Observers is empty unless observers were requested and all are ready.
	Observers []ManifestValidator `json:"observers,omitempty"`
	// Connectors is indexed by firm. It is empty unless connectors were requested and all serve.
	Connectors []ManifestConnector `json:"connectors,omitempty"`
}

// ManifestValidator describes one validator or observer process.
type ManifestValidator struct {
	APIURL        string `json:"api_url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	// Command starts the validator again.
	Command []string `json:"command"`
}

// ReadManifest reads the manifest of the development network in directory.
func ReadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, ManifestName)
	data, err := inputfile.Read(path, inputfile.MaxDocumentBytes)
	if err != nil {
		return nil, fmt.Errorf("read development network: %w", err)
	}
	manifest := new(Manifest)
	if err := strictjson.UnmarshalBounded(data, manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

// ListURLs returns the API URL of each validator.
func (m *Manifest) ListURLs() []string {
	urls := make([]string, len(m.Validators))
	for index, validator := range m.Validators {
		urls[index] = validator.APIURL
	}
	return urls
}

// GetFirmDirectory returns the directory of a firm's keys in the development network in directory.
func GetFirmDirectory(directory string, firm protocol.FirmID) string {
	return filepath.Join(directory, "firms", fmt.Sprint(firm))
}

// GetGenesisPath returns the path of the genesis file of the development network in directory.
func GetGenesisPath(directory string) string { return filepath.Join(directory, "genesis.json") }

// Write replaces the manifest in directory atomically, because scripts poll for it.
func (m *Manifest) Write(directory string) error {
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(directory, ManifestName)
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
