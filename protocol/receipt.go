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

// Receipt proves one transfer's position and result to anyone who has the genesis file.
type Receipt struct {
	FormatVersion int     `json:"format_version"`
	Network       Network `json:"genesis_hash"`
	// Handoffs has one element for each epoch before that of Block.
	Handoffs []Handoff       `json:"handoffs"`
	Block    CertifiedHeader `json:"block"`
	Entry    EntryProof      `json:"entry"`
}
