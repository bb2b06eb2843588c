package wire

import "github.com/dovetail-clearing/dovetail/protocol"

// Status is the response of GET /v1/status.
type Status struct {
	Network     protocol.Network `json:"genesis_hash"`
	NetworkName string           `json:"network_name"`
	Height      uint64           `json:"height"`
	BlockHash   protocol.Hash    `json:"block_hash"`
	// LedgerTime is the timestamp of the block at Height.
	LedgerTime protocol.Time `json:"ledger_time_ms"`
	Epoch      uint64        `json:"epoch"`
	// StaleMillis is the age of the block at Height if the validator's head may not be current, and otherwise 0.
	StaleMillis int64 `json:"stale_ms,omitzero"`
	// ProtocolVersion is that of the block at Height.
	ProtocolVersion protocol.Version `json:"protocol_version"`
	// RoundIntervalMillis is the scheduled time from that block to the next. It is 0 from a validator of a release without protocol version 5.
	RoundIntervalMillis int64 `json:"round_interval_ms"`
	// Node is shown only to members and the operator.
	Node *Diagnosis `json:"node,omitempty"`
}

// Health is the response of GET /healthz and GET /readyz.
type Health struct {
	Status string `json:"status"`
	// Height is the validator's head. Only /readyz has it.
	Height uint64 `json:"height,omitzero"`
}

// Diagnosis is one validator's view of itself and of its peers. GET /v1/diagnosis returns it also while
// the validator may not show its head. It never reveals a sortition seat.
type Diagnosis struct {
	// Validator is nil if none of the node's keys is in the current snapshot.
	Validator *protocol.ValidatorID `json:"validator,omitempty"`
	// Observer is set only by an observer. The stake and the beacon are then as the validator that reaches the least sees them.
	Observer *ObserverStatus `json:"observer,omitempty"`
	// State names the restart phase, such as "recovering", "catching_up" or "voting".
	State string `json:"state"`
	// Round and Period are the consensus position. The API omits Round while the head may not be shown.
	Round  uint64 `json:"round,omitzero"`
	Period uint32 `json:"period"`
	// LagBlocks counts the blocks that are known to be certified and are not applied here.
	LagBlocks uint64 `json:"lag_blocks"`
	// BlockAgeMillis is the time since this validator last applied a block, or started.
	BlockAgeMillis int64 `json:"block_age_ms"`
	IsAdvancing    bool  `json:"advancing"`
	// Causes has one sentence for each reason why the ledger or this validator is not advancing.
	Causes []string `json:"causes,omitempty"`

	TotalStake     uint64 `json:"total_stake"`
	ReachableStake uint64 `json:"reachable_stake"`
	// UnreachableFirms has each firm with an unreachable validator, by descending unreachable stake.
	UnreachableFirms []UnreachableFirm `json:"unreachable_firms,omitempty"`
	Beacon           BeaconStatus      `json:"beacon"`
	// UnreachableValidators has the unreachable validators of the next block's snapshot, by ascending ID.
	UnreachableValidators []protocol.ValidatorID `json:"unreachable_validators,omitempty"`
	// PendingChanges is filled by the API from the ledger.
	PendingChanges []PendingChange        `json:"pending_changes,omitempty"`
	Equivocators   []protocol.ValidatorID `json:"equivocators,omitempty"`
	Fork           *Fork                  `json:"fork,omitempty"`
	// Resources has the TLS certificate, the disk, and every other resource that is low.
	Resources []Resource `json:"resources,omitempty"`

	PendingTransfers       int   `json:"pending_transfers"`
	OldestPendingAgeMillis int64 `json:"oldest_pending_age_ms"`
}

// ObserverStatus describes the validators that an observer follows.
type ObserverStatus struct {
	// Firm runs them. Unless it is configured, it is nil until one has answered, and while they disagree.
	Firm       *protocol.FirmID    `json:"firm,omitempty"`
	Validators []ObservedValidator `json:"validators"`
}

// ObservedValidator is the latest report of one of an observer's validators.
type ObservedValidator struct {
	URL    string `json:"url"`
	Height uint64 `json:"height"`
	// Validator is the ID that it last named as its own, or nil.
	Validator *protocol.ValidatorID `json:"validator,omitempty"`
	// Problem is empty while the validator is current, accepts transactions, and has failed no recent request.
	Problem string `json:"problem,omitzero"`
}

// Resource is something that can run out or lapse.
type Resource struct {
	Name string `json:"name"`
	// Subject names the firm or the currency, if the resource belongs to one.
	Subject string `json:"subject,omitzero"`
	// Remaining is negative for an overdrawn allowance and an expired certificate.
	Remaining int64 `json:"remaining"`
	Capacity  int64 `json:"capacity"`
	IsLow     bool  `json:"low"`
	// Firm, unless nil, is the firm whose payments Remaining counts. A server uses it to select the readers, and does not send it.
	Firm *protocol.FirmID `json:"-"`
}

// Values of Resource.Name, each of which states its unit.
const (
	ResourceCertificate   = "tls_certificate_seconds"
	ResourceDisk          = "disk_bytes"
	ResourceInodes        = "disk_inodes"
	ResourceDescriptors   = "file_descriptors"
	ResourceSocketBuffer  = "socket_buffer_bytes"
	ResourceAllowance     = "allowance_transfers"
	ResourceAgentLimit    = "agent_daily_minor_units"
	ResourceValidatorIDs  = "validator_ids"
	ResourceFirmIDs       = "firm_ids"
	ResourceFirmKeys      = "firm_keys"
	ResourceAccountRanges = "account_ranges"
)

// Fork has the lowest known Height at which two different blocks are certified. The proof is the validator's own block and a
// peer's: at that height, or at a later one if the validator cannot read its block there.
type Fork struct {
	Height uint64 `json:"height"`
	Local  Block  `json:"local"`
	Other  Block  `json:"other"`
}

// UnreachableFirm is the part of a firm that does not answer.
type UnreachableFirm struct {
	Firm                  protocol.FirmID `json:"firm"`
	Name                  string          `json:"name"`
	UnreachableStake      uint64          `json:"unreachable_stake"`
	UnreachableValidators int             `json:"unreachable_validators"`
	ValidatorCount        int             `json:"validator_count"`
}

// BeaconStatus compares the available shares of the beacon key with its threshold.
type BeaconStatus struct {
	Threshold   int `json:"threshold"`
	TotalShares int `json:"total_shares"`
	// ReachableShares counts the shares of firms that have a reachable validator.
	ReachableShares int `json:"reachable_shares"`
	// ReceivedShares counts the valid shares received for the next seed.
	ReceivedShares int  `json:"received_shares"`
	HasNextSeed    bool `json:"has_next_seed"`
	// KeyHash names the key that signs the next seed, and IsAbandoned says that this validator has given it up.
	KeyHash     protocol.Hash `json:"key_hash,omitzero"`
	IsAbandoned bool          `json:"abandoned,omitzero"`
	// LacksShares reports that the validator's key directory lacks its firm's shares of the current or next key.
	LacksShares bool `json:"shares_missing,omitzero"`
}
