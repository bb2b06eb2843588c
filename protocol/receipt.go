package protocol

// Handoff carries a verifier from one epoch to the next.
type Handoff struct {
	// CertifiedHeader is the epoch's last block.
	CertifiedHeader
	// NextSnapshot is the snapshot of the next epoch. It is omitted if it equals this epoch's.
	NextSnapshot *Snapshot `json:"next_snapshot,omitempty"`
}

// EntryProof proves the position and result of one transfer against a header.
type EntryProof struct {
	Firm     FirmID   `json:"firm"`
	Transfer Transfer `json:"transfer"`
	Position Position `json:"position"`
	Result   Result   `json:"result"`
	Salt     Hash     `json:"salt"`
	Path     []Hash   `json:"path"`
}

// The formats of a receipt.
const (
	// ReceiptWithHandoffs has Handoffs: one for each epoch before that of the block.
	ReceiptWithHandoffs = 1
	// ReceiptWithChanges has Changes: one for each change of the snapshot before the block.
	ReceiptWithChanges = 2
)

// Receipt proves one transfer's position and result to anyone who has the genesis file.
type Receipt struct {
	FormatVersion int              `json:"format_version"`
	Network       Network          `json:"genesis_hash"`
	Handoffs      []Handoff        `json:"handoffs,omitzero"`
	Changes       []SnapshotChange `json:"snapshot_changes,omitzero"`
	Block         CertifiedHeader  `json:"block"`
	// History is optional. It proves Block to a verifier whose trusted head is the one that it names.
	History *HistoryProof `json:"history_proof,omitempty"`
	Entry   EntryProof    `json:"entry"`
}
