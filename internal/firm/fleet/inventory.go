// Package fleet configures, inspects and maintains all validators and observers of one firm, from one inventory file.
package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Values of Node.Role.
const (
	RoleValidator = "validator"
	RoleObserver  = "observer"
)

const (
	maxNodeCount = 2048
	// maxSettingsBytes bounds the settings of one node, because shared settings are copied for each node.
	maxSettingsBytes = 64 << 10

	defaultOperatorPort = 7400
	defaultPeerPort     = 7401
	defaultAPIPort      = 7443
)

var (
	// namePattern allows only names that are safe as a file name and as a shell word.
	namePattern     = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)
	hostNamePattern = regexp.MustCompile(`^([a-z0-9][a-z0-9_-]{0,62}\.){0,16}[a-z][a-z0-9_-]{0,62}$`)
)

// Settings has keys of a node.Config, with their JSON values.
type Settings map[string]jsontext.Value

// Inventory is the content of an inventory file.
type Inventory struct {
	FormatVersion uint8 `json:"format_version"`
	// A key of Node.Settings replaces that of the role's settings, which replaces that of Settings.
	Settings          Settings `json:"settings,omitempty"`
	ValidatorSettings Settings `json:"validator_settings,omitempty"`
	ObserverSettings  Settings `json:"observer_settings,omitempty"`
	// ObserverTLSCAFile is node.ObserverConfig.TLSCAFile.
	ObserverTLSCAFile string `json:"observer_tls_ca_file,omitempty"`
	// ObserverFirm is node.ObserverConfig.Firm.
	ObserverFirm *protocol.FirmID `json:"observer_firm,omitempty"`
	Nodes        []*Node          `json:"nodes"`

	nodesByName map[string]*Node
}

// Node is one validator or observer process.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Host is the DNS name or IP address in the node's TLS certificate.
	Host         string `json:"host"`
	Site         string `json:"site,omitempty"`
	ListenIP     string `json:"listen_ip,omitempty"`
	PeerPort     uint16 `json:"peer_port,omitzero"`
	APIPort      uint16 `json:"api_port,omitzero"`
	OperatorPort uint16 `json:"operator_port,omitzero"`
	// ObserverKey is an observer's public key, and Follows has the names of its validators, in the order of preference.
	ObserverKey protocol.PublicKey `json:"observer_key,omitzero"`
	Follows     []string           `json:"follows,omitempty"`
	Settings    Settings           `json:"settings,omitempty"`

	config node.Config
}

func joinHostPort(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

// GetURL returns the base URL of the node's API.
func (n *Node) GetURL() string { return "https://" + joinHostPort(n.Host, n.APIPort) }

// ReadInventory reads the file at path, and validates it and every configuration that it yields.
func ReadInventory(path string) (*Inventory, error) {
	data, err := inputfile.Read(path, inputfile.MaxSettingsBytes)
	if err != nil {
		return nil, fmt.Errorf("read inventory: %w", err)
	}
	inventory, err := parseInventory(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
}

func parseInventory(data []byte) (*Inventory, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{nodesByName: make(map[string]*Node)}
	if err := inputfile.DecodeJSON("inventory", data, inventory); err != nil {
		if syntaxErr, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err); isSyntaxError {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:min(int(syntaxErr.ByteOffset), len(data))], []byte("\n")), err)
		}
		return nil, err
	}
	if count := len(inventory.Nodes); count > maxNodeCount {
		return nil, fmt.Errorf("nodes: has %d elements, expected at most %d", count, maxNodeCount)
	}
	if index := slices.Index(inventory.Nodes, nil); index >= 0 {
		return nil, fmt.Errorf("nodes[%d]: is null, expected an object", index)
	}
	if err := inventory.forEachNode(inventory.addNode); err != nil {
		return nil, err
	}
	if len(inventory.ListValidators()) == 0 {
		return nil, fmt.Errorf("nodes: has no element with the role %q", RoleValidator)
	}
	return inventory, inventory.buildConfigs()
}

// forEachNode stops at the first error of visit, and adds the node's index and name to it.
func (i *Inventory) forEachNode(visit func(*Node) error) error {
	for index, entry := range i.Nodes {
		if err := visit(entry); err != nil {
			return fmt.Errorf("nodes[%d] %.64q: %w", index, entry.Name, err)
		}
	}
	return nil
}

// addNode validates the fields of entry, sets their defaults, and indexes it.
func (i *Inventory) addNode(entry *Node) error {
	switch hasKey := entry.ObserverKey != (protocol.PublicKey{}); {
	case !namePattern.MatchString(entry.Name):
		return errors.New(`name: expected 1 to 63 of the characters a-z, 0-9, ".", "_" and "-", starting with a letter or digit`)
	case i.nodesByName[entry.Name] != nil:
		return errors.New("name: occurs twice")
	case entry.Role != RoleValidator && entry.Role != RoleObserver:
		return fmt.Errorf("role: is %.64q, expected %q or %q", entry.Role, RoleValidator, RoleObserver)
	case entry.Role == RoleValidator && (hasKey || entry.Follows != nil):
		return errors.New("observer_key and follows apply only to an observer")
	case entry.Role == RoleObserver && entry.PeerPort != 0:
		return errors.New("peer_port: applies only to a validator")
	case entry.Role == RoleObserver && !hasKey:
		return errors.New("observer_key: is required; it is the public key that 'dovetail keys generate' prints")
	}
	if err := site.CheckName(entry.Site); err != nil {
		return fmt.Errorf("site: %w", err)
	}
	i.nodesByName[entry.Name] = entry
	return entry.normalizeAddresses()
}

func (n *Node) normalizeAddresses() error {
	defaultListenIP := netip.IPv4Unspecified()
	if ip, err := netip.ParseAddr(n.Host); err == nil && protocol.IsValidatorIP(ip) {
		if n.Host = ip.String(); ip.IsLoopback() {
			defaultListenIP = ip
		} else if ip.Is6() {
			defaultListenIP = netip.IPv6Unspecified()
		}
	} else if hostName := strings.TrimSuffix(strings.ToLower(n.Host), "."); hostNamePattern.MatchString(hostName) {
		n.Host = hostName
	} else {
		return fmt.Errorf("host: is %.300q, expected a DNS name or a unicast IP address, without a scheme or port", n.Host)
	}
	n.ListenIP = cmp.Or(n.ListenIP, defaultListenIP.String())
	if _, err := netip.ParseAddr(n.ListenIP); err != nil {
		return fmt.Errorf("listen_ip: is %.64q, expected an IP address", n.ListenIP)
	}
	n.PeerPort, n.APIPort, n.OperatorPort = cmp.Or(n.PeerPort, defaultPeerPort), cmp.Or(n.APIPort, defaultAPIPort), cmp.Or(n.OperatorPort, defaultOperatorPort)
	return nil
}

// ListValidators returns the nodes with RoleValidator.
func (i *Inventory) ListValidators() []*Node {
	return slices.DeleteFunc(slices.Clone(i.Nodes), func(entry *Node) bool { return entry.Role != RoleValidator })
}

// SelectNodes returns the nodes with names, in that order.
func (i *Inventory) SelectNodes(names []string) (nodes []*Node, _ error) {
	for _, name := range names {
		entry := i.nodesByName[name]
		if entry == nil {
			return nil, fmt.Errorf("the inventory has no node named %.64q", name)
		}
		if slices.Contains(nodes, entry) {
			return nil, fmt.Errorf("the name %q occurs twice", name)
		}
		nodes = append(nodes, entry)
	}
	return nodes, nil
}
