package fleet

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// By default an observer follows defaultFollowCount validators, the last of them at another site if there is one.
const defaultFollowCount = 3

// derivedKeySources names, for each configuration key that settings must not contain, the inventory fields that yield it.
var derivedKeySources = map[string]string{
	"format_version":   "the release",
	"peer_address":     "listen_ip and peer_port",
	"api_address":      "listen_ip and api_port",
	"operator_address": "operator_port",
	"site":             "the node's site",
	"observer":         "role, follows, observer_firm and observer_tls_ca_file",
	"observer_keys":    "the observers' observer_key",
}

// buildConfigs sets Node.config, and refuses nodes that would share a port, a directory or a key.
func (i *Inventory) buildConfigs() error {
	validators, observerKeys := i.ListValidators(), make(map[*Node][]protocol.PublicKey)
	followedURLs := make(map[*Node][]string)
	err := i.forEachNode(func(entry *Node) error {
		followed, err := i.selectFollowed(entry, validators)
		for _, validator := range followed {
			observerKeys[validator] = append(observerKeys[validator], entry.ObserverKey)
			followedURLs[entry] = append(followedURLs[entry], validator.GetURL())
		}
		return err
	})
	if err != nil {
		return err
	}
	owners, siteSizes := make(map[string]*Node), make(map[string]int)
	return i.forEachNode(func(entry *Node) error {
		slices.SortFunc(observerKeys[entry], func(a, b protocol.PublicKey) int { return bytes.Compare(a[:], b[:]) })
		if err := i.buildConfig(entry, observerKeys[entry], followedURLs[entry]); err != nil {
			return err
		}
		for _, resource := range entry.listExclusiveResources() {
			if owner := owners[resource]; owner != nil {
				return fmt.Errorf("%s is already used by %q", resource, owner.Name)
			}
			owners[resource] = entry
		}
		if name := entry.config.Site; name != "" {
			if siteSizes[name]++; siteSizes[name] > site.MaxMembers {
				return fmt.Errorf("site: %q exceeds the limit of %d validators", name, site.MaxMembers)
			}
		}
		return nil
	})
}

// selectFollowed returns the validators that entry follows. The default uses rendezvous hashing, which spreads observers over
// validators, and changes few configurations when the inventory changes.
func (i *Inventory) selectFollowed(entry *Node, validators []*Node) ([]*Node, error) {
	if entry.Role != RoleObserver {
		return nil, nil
	}
	if entry.Follows != nil {
		followed, err := i.SelectNodes(entry.Follows)
		if err != nil {
			return nil, fmt.Errorf("follows: %w", err)
		}
		if index := slices.IndexFunc(followed, func(other *Node) bool { return other.Role != RoleValidator }); index >= 0 {
			return nil, fmt.Errorf("follows: %q is not a validator", followed[index].Name)
		}
		return followed, nil
	}
	type candidate struct {
		validator *Node
		rank      [sha256.Size]byte
	}
	var local, remote []candidate
	for _, validator := range validators {
		ranked := candidate{validator, sha256.Sum256([]byte(entry.Name + " " + validator.Name))}
		if validator.Site == entry.Site {
			local = append(local, ranked)
		} else {
			remote = append(remote, ranked)
		}
	}
	compareRanks := func(a, b candidate) int { return bytes.Compare(a.rank[:], b.rank[:]) }
	slices.SortFunc(local, compareRanks)
	slices.SortFunc(remote, compareRanks)
	localCount := min(len(local), defaultFollowCount-1)
	var followed []*Node
	for _, ranked := range slices.Concat(local[:localCount], remote, local[localCount:])[:min(len(validators), defaultFollowCount)] {
		followed = append(followed, ranked.validator)
	}
	return followed, nil
}

// buildConfig applies the settings to the layout of deploy/node.json or deploy/observer.json, and validates the result as a node does.
func (i *Inventory) buildConfig(entry *Node, observerKeys []protocol.PublicKey, followedURLs []string) error {
	fields := map[string]any{
		"format_version": 1, "genesis_file": "genesis.json", "data_directory": "/var/lib/dovetail/data",
		"api_address": joinHostPort(entry.ListenIP, entry.APIPort), "operator_address": joinHostPort("127.0.0.1", entry.OperatorPort),
		"tls_certificate_file": "tls.crt", "tls_key_file": "tls.key",
	}
	roleSettings := i.ValidatorSettings
	if entry.Role == RoleObserver {
		roleSettings = i.ObserverSettings
		fields["observer"] = node.ObserverConfig{Validators: followedURLs, Firm: i.ObserverFirm, KeyFile: "keys/observer.pem", TLSCAFile: i.ObserverTLSCAFile}
	} else {
		maps.Copy(fields, map[string]any{
			"key_directory": "keys", "peer_address": joinHostPort(entry.ListenIP, entry.PeerPort), "site": entry.Site, "observer_keys": observerKeys,
		})
	}
	settingsBytes := 0
	for _, settings := range []Settings{i.Settings, roleSettings, entry.Settings} {
		for _, key := range slices.Sorted(maps.Keys(settings)) {
			if source, isDerived := derivedKeySources[key]; isDerived {
				return fmt.Errorf("settings: %s: cannot be set, because it derives from %s", key, source)
			}
			if settingsBytes += len(key) + len(settings[key]); settingsBytes > maxSettingsBytes {
				return fmt.Errorf("settings: exceed the limit of %d bytes for one node", maxSettingsBytes)
			}
			fields[key] = json.RawMessage(settings[key])
		}
	}
	data, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	if entry.config, err = node.ParseConfig(data); err != nil {
		return fmt.Errorf("configuration: %w", err)
	}
	if entry.config.TLSCertificateFile == "" {
		return fmt.Errorf("settings: tls_certificate_file: is required, because the node's URL is %s", entry.GetURL())
	}
	return nil
}

// listExclusiveResources describes what no other node may use. A relative path is inside the node's own configuration directory.
func (n *Node) listExclusiveResources() []string {
	resources := []string{fmt.Sprintf("TCP port %d on %s", n.APIPort, n.Host), fmt.Sprintf("TCP port %d on %s", n.OperatorPort, n.Host)}
	if n.Role == RoleValidator {
		resources = append(resources, fmt.Sprintf("UDP port %d on %s", n.PeerPort, n.Host))
	} else {
		resources = append(resources, fmt.Sprintf("observer_key %s", n.ObserverKey))
	}
	for _, path := range []string{n.config.DataDirectory, n.config.KeyDirectory} {
		if filepath.IsAbs(path) {
			resources = append(resources, fmt.Sprintf("directory %.300q on %s", filepath.Clean(path), n.Host))
		}
	}
	return resources
}
