package chaintest

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

const vectorsPath = "../../../docs/test-vectors.json"

var shouldUpdate = flag.Bool("update", false, "rewrite "+vectorsPath)

type object = map[string]any

func encodeHex(message codec.Message) string { return hex.EncodeToString(codec.Encode(message)) }

// TestVectorsAreCurrent fails on any change to an encoding, digest or rule that the vectors cover.
func TestVectorsAreCurrent(t *testing.T) {
	actual := formatVectors(slices.Concat(buildVectors(NewSampleLedger()), buildUpgradeVectors(NewUpgradedLedger()), buildSettlementVectors(NewUpgradedLedger()), buildHistoryVectors(NewHistoryLedger()),
		buildVersion4Vectors(NewVersion4Ledger()), buildVersion5Vectors(NewVersion5Ledger()), buildPendingVectors(NewVersion5Ledger())))
	if *shouldUpdate {
		if err := os.WriteFile(vectorsPath, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(actual, require.Value(os.ReadFile(vectorsPath))) {
		t.Fatalf("%s differs from what the code produces. If the protocol change is intended, update docs/specification.md and run: go test ./internal/testtools/chaintest -update", vectorsPath)
	}
}

// TestPublishedCasesHaveTheirStatedOutcome uses nothing but the file, as another implementation does.
func TestPublishedCasesHaveTheirStatedOutcome(t *testing.T) {
	var vectors struct {
		Genesis      struct{ Public *protocol.Genesis }
		Chain        []verify.Record
		ChainCases   []ChainCase   `json:"chain_cases"`
		ReceiptCases []ReceiptCase `json:"receipt_cases"`

		UpgradeChain        []verify.Record `json:"upgrade_chain"`
		UpgradeChainCases   []ChainCase     `json:"upgrade_chain_cases"`
		UpgradeReceiptCases []ReceiptCase   `json:"upgrade_receipt_cases"`

		SettlementReceiptCases []ReceiptCase `json:"settlement_receipt_cases"`

		HistoryChain        []verify.Record `json:"history_chain"`
		HistoryChainCases   []ChainCase     `json:"history_chain_cases"`
		HistoryReceiptCases []ReceiptCase   `json:"history_receipt_cases"`

		Version4Chain        []verify.Record `json:"version_4_chain"`
		Version4ChainCases   []ChainCase     `json:"version_4_chain_cases"`
		Version4ReceiptCases []ReceiptCase   `json:"version_4_receipt_cases"`

		Version5Chain        []verify.Record `json:"version_5_chain"`
		Version5ChainCases   []ChainCase     `json:"version_5_chain_cases"`
		Version5ReceiptCases []ReceiptCase   `json:"version_5_receipt_cases"`

		PendingReceiptCases []ReceiptCase `json:"pending_receipt_cases"`
	}
	if err := json.Unmarshal(require.Value(os.ReadFile(vectorsPath)), &vectors); err != nil || len(vectors.ChainCases) == 0 || len(vectors.ReceiptCases) == 0 {
		t.Fatalf("no cases in %s: %v", vectorsPath, err)
	}
	vectors.Chain = slices.Concat(vectors.Chain, vectors.UpgradeChain, vectors.HistoryChain, vectors.Version4Chain, vectors.Version5Chain)
	vectors.ChainCases = slices.Concat(vectors.ChainCases, vectors.UpgradeChainCases, vectors.HistoryChainCases, vectors.Version4ChainCases, vectors.Version5ChainCases)
	vectors.ReceiptCases = slices.Concat(vectors.ReceiptCases, vectors.UpgradeReceiptCases, vectors.SettlementReceiptCases, vectors.HistoryReceiptCases, vectors.Version4ReceiptCases, vectors.Version5ReceiptCases, vectors.PendingReceiptCases)
	checkOutcome := func(name string, err error, expected verify.Cause) {
		if verify.GetCause(err) != expected || (err == nil) != (expected == "") {
			t.Errorf("%s: error is %v, expected cause %q", name, err, expected)
		}
	}
	for _, chainCase := range append(vectors.ChainCases, ChainCase{Name: "chain", Records: vectors.Chain}) {
		chain := require.Value(verify.NewChain(vectors.Genesis.Public))
		checkOutcome(chainCase.Name, chain.Append(slices.Concat(vectors.Chain[:chainCase.PrefixLength], chainCase.Records)...), chainCase.Cause)
	}
	for _, receiptCase := range vectors.ReceiptCases {
		chain := require.Value(verify.NewChain(vectors.Genesis.Public))
		require.NoError(t, chain.Append(vectors.Chain[:receiptCase.TrustedHeight]...))
		err := chain.VerifyReceipt(receiptCase.Receipt, verify.TrustRetiredKeys)
		if errors.Is(err, verify.ErrHistoryProofNeeded) {
			err = causeHistoryProofNeeded
		}
		checkOutcome(receiptCase.Name, err, receiptCase.Cause)
	}
}

type section struct {
	name  string
	value any
}

// formatVectors writes one line for each element of a section, which keeps the file and its diffs short.
func formatVectors(sections []section) []byte {
	var texts [][]byte
	for _, section := range sections {
		text := require.Value(json.Marshal(section.value))
		var elements []json.RawMessage
		if json.Unmarshal(text, &elements) == nil {
			lines := make([][]byte, len(elements))
			for index, element := range elements {
				lines[index] = element
			}
			text = slices.Concat([]byte("[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]"))
		}
		texts = append(texts, slices.Concat([]byte(strconv.Quote(section.name)+": "), text))
	}
	return slices.Concat([]byte("{\n"), bytes.Join(texts, []byte(",\n")), []byte("\n}\n"))
}

func buildVectors(sample *Ledger) []section {
	genesis := sample.Genesis
	return []section{
		{"genesis", object{
			"public": sample.GetPublicGenesis(), "state": genesis.State, "genesis_hash": sample.Network,
			"parameters_encoded": encodeHex(&genesis.Parameters), "snapshot_encoded": encodeHex(&genesis.Snapshot),
			"state_encoded": encodeHex(genesis.State), "snapshot_hash": genesis.Snapshot.Hash(sample.Network),
			"pre_genesis_hash":  protocol.NewPreGenesisNetwork(genesis.Parameters.NetworkName),
			"possession_digest": genesis.Snapshot.Validators[0].Keys.DigestPossession(genesis.Parameters.NetworkName),
		}},
		{"transactions", buildTransactionVectors(sample)},
		{"ed25519", BuildSignatureCases("ed25519 vectors", sample.Network.Digest("example"))},
		{"bls", buildBLSVectors(sample)},
		{"merkle", buildMerkleVectors(sample.Network)},
		{"seat_counts", buildSeatVectors()},
		{"sortition", buildSortitionVectors(sample)},
		{"chain", sample.Records},
		{"chain_digests", buildChainDigests(sample, 1, 6, 9)},
		{"chain_cases", BuildChainCases(sample)},
		{"receipt_cases", slices.Concat(BuildReceiptCases(sample), BuildBlockReceiptCases(sample))},
	}
}

func buildUpgradeActionVectors(upgraded *Ledger) []object {
	secret, networkName := DeriveKey("second payment key"), upgraded.Genesis.Parameters.NetworkName
	key := protocol.FirmKey{Role: protocol.RolePayment, PublicKey: GetPublicKey(secret)}
	keyDigest := upgraded.Network.DigestKeyPossession(1, key)
	addition := &protocol.Action{Type: protocol.ActionAddProvenKey, Key: key, KeyProof: require.Value(protocol.SignDigest(secret, keyDigest))}
	replaced := upgraded.Genesis.Snapshot.Validators[1].Keys.Signing
	_, file, err := keys.GenerateRegistration(rand.NewChaCha8([32]byte{}), networkName, replaced)
	if err != nil {
		panic(err)
	}
	replacement := &protocol.Action{Type: protocol.ActionReplaceValidatorKeys, Validator: 1, Keys: file.Keys, Rotation: file.FindRotation(replaced)}
	closure := &protocol.Action{Type: protocol.ActionCloseAccounts, Account: protocol.NewAccountID(1, 100), Count: 20}
	publication := &protocol.Action{Type: protocol.ActionSetEncryptionKey, EncryptionKey: file.Keys.Transport}
	limits := &protocol.Action{Type: protocol.ActionSetBlockLimits, BlockLimits: protocol.BlockLimits{Bytes: 64 << 20, BatchCount: 1500}}
	appointment := &protocol.Action{Type: protocol.ActionSetSettlementAgent, Agent: &protocol.SettlementAgent{Currency: currency, Firm: 1, PublicKey: key.PublicKey, MaxAmount: 9000, DailyLimit: 50_000}}
	removal := &protocol.Action{Type: protocol.ActionRemoveSettlementAgent, Currency: currency}
	allowance := &protocol.Action{Type: protocol.ActionSetAllowance, Firm: 1, Allowance: protocol.Allowance{TransfersPerSecond: 8000, Burst: 20_000_000}}
	return []object{
		{"firm": 1, "action": addition, "encoded": encodeHex(addition), "digest": keyDigest},
		{"firm": 1, "action": replacement, "encoded": encodeHex(replacement), "digest": file.Keys.DigestRotation(networkName, replaced)},
		{"firm": 1, "action": closure, "encoded": encodeHex(closure)},
		{"firm": 1, "action": publication, "encoded": encodeHex(publication)},
		{"firm": 1, "action": appointment, "encoded": encodeHex(appointment)},
		{"firm": 1, "action": removal, "encoded": encodeHex(removal)},
		{"firm": 1, "action": allowance, "encoded": encodeHex(allowance)},
		{"firm": 1, "action": limits, "encoded": encodeHex(limits)},
	}
}

func buildUpgradeVectors(upgraded *Ledger) []section {
	state, upgrade := *upgraded.Genesis.State, protocol.Upgrade{Version: protocol.Version2, Release: "v2.0.0"}
	state.ProtocolVersion = protocol.Version2
	return []section{
		{"upgrade", object{
			"version": upgrade.Version, "release": upgrade.Release, "description": upgrade.Describe(upgraded.Network), "state_hash": state.Hash(),
		}},
		{"upgrade_actions", buildUpgradeActionVectors(upgraded)},
		{"upgrade_chain", upgraded.Records[14:]},
		{"upgrade_chain_digests", buildChainDigests(upgraded, 17, 22)},
		{"upgrade_chain_cases", BuildUpgradeChainCases(upgraded)},
		{"upgrade_receipt_cases", BuildUpgradeReceiptCases(upgraded)},
	}
}

func buildHistoryVectors(ledger *Ledger) []section {
	return []section{
		{"history_chain", ledger.Records[22:]},
		{"history_chain_digests", buildChainDigests(ledger, 25, 26)},
		{"history_chain_cases", buildChainCases(ledger, historyCases)},
		{"history_receipt_cases", buildHistoryReceiptCases(ledger)},
	}
}

func buildVersion4Vectors(ledger *Ledger) []section {
	cases := []blockCase{
		{name: "version_4_inside_epoch", height: 40, cause: verify.ErrWrongVersion, needsParent: true, alterDraft: setVersion(protocol.Version4)},
		{name: "version_3_after_version_4", height: 42, cause: verify.ErrWrongVersion, needsParent: true, alterDraft: setVersion(protocol.Version3)},
		{name: "altered_history_root_in_version_4", height: 42, cause: verify.ErrWrongHistoryRoot, alterDraft: func(d *Draft) { d.Header.HistoryRoot[0] ^= 1 }},
		{name: "fallback_seed_of_version_4", height: 41, alterDraft: setFallbackSeed(10)},
	}
	return []section{
		{"version_4_chain", ledger.Records[38:]},
		{"version_4_chain_digests", buildChainDigests(ledger, 41)},
		{"version_4_chain_cases", buildChainCases(ledger, cases)},
		{"version_4_receipt_cases", []ReceiptCase{{Name: "first_block_of_version_4", Receipt: ledger.BuildSmallReceipt(41, 1)}}},
	}
}

// describeTransaction signs transaction with its firm's key for role, and adds the results to vector.
func describeTransaction(network protocol.Network, name string, transaction *protocol.Transaction, role protocol.KeyRole, vector object) object {
	key := DeriveFirmKey(transaction.Firm, role)
	if err := transaction.Sign(network, key); err != nil {
		panic(err)
	}
	var contentHashes, salts []protocol.Hash
	for index := range transaction.EntryCount() {
		contentHashes, salts = append(contentHashes, transaction.HashEntryContent(network, index)), append(salts, transaction.DeriveEntrySalt(network, index))
	}
	vector["name"], vector["secret_seed"], vector["public_key"] = name, hex.EncodeToString(key.Seed()), transaction.PublicKey
	vector["firm"], vector["expiry_ms"] = transaction.Firm, transaction.Expiry
	vector["signing_digest"], vector["encoded"] = transaction.SigningDigest(network), hex.EncodeToString(transaction.Encoded)
	vector["content_hashes"], vector["salts"] = contentHashes, salts
	return vector
}

func buildTransactionVectors(sample *Ledger) (vectors []object) {
	network, batchOfFive := sample.Network, sample.BuildTransaction(3)
	add := func(name string, transaction protocol.Transaction, role protocol.KeyRole, vector object) {
		vectors = append(vectors, describeTransaction(network, name, &transaction, role, vector))
	}
	single := protocol.Transaction{Firm: 1, Expiry: batchOfFive.Expiry, Transfers: batchOfFive.Transfers[:1]}
	add("one_transfer", single, protocol.RolePayment, object{"transfers": single.Transfers})
	add("five_transfers_at_height_3", *batchOfFive, protocol.RolePayment, object{"transfers": batchOfFive.Transfers})

	addOperation := func(name string, kind protocol.OperationKind, payload codec.Message, vector object) {
		operation := &protocol.Operation{ID: protocol.TransferID{15: byte(kind)}, Kind: kind, Payload: codec.Encode(payload)}
		vector["operation"] = object{"id": operation.ID, "kind": kind, "payload": payload, "payload_encoded": encodeHex(payload)}
		add(name, protocol.Transaction{Firm: 1, Expiry: batchOfFive.Expiry, Operation: operation}, protocol.RoleAdministration, vector)
	}
	addOperation("administration", protocol.OperationAdministration, &protocol.Administration{Actions: []protocol.Action{
		{Type: protocol.ActionOpenAccounts, Account: protocol.NewAccountID(1, 100), Count: 20, Currency: currency},
		{Type: protocol.ActionAddKey, Key: protocol.FirmKey{Role: protocol.RolePayment, PublicKey: GetPublicKey(DeriveKey("second payment key"))}},
	}}, object{})
	governance := &protocol.Governance{Proposal: protocol.Proposal{Sequence: 7, Expiry: batchOfFive.Expiry, Description: "Example", Actions: []protocol.Action{
		{Type: protocol.ActionSetStake, Validator: 3, Stake: 800},
		{Type: protocol.ActionFund, Account: protocol.NewAccountID(2, 7), Currency: currency, Amount: 5000},
	}}}
	digest := governance.Proposal.Digest(network)
	for firm := range protocol.FirmID(4) {
		key := DeriveFirmKey(firm, protocol.RoleAdministration)
		governance.Approvals = append(governance.Approvals, protocol.Approval{Firm: firm, PublicKey: GetPublicKey(key), Signature: require.Value(protocol.SignDigest(key, digest))})
	}
	addOperation("governance", protocol.OperationGovernance, governance, object{"proposal_digest": digest})
	single.Predecessor = &protocol.Predecessor{ID: protocol.TransferID{15: 1}, Nonce: 258}
	add("with_predecessor", single, protocol.RolePayment, object{"transfers": single.Transfers, "predecessor": single.Predecessor})
	return vectors
}

func buildBLSVectors(sample *Ledger) (vectors []object) {
	digest := sample.Network.Digest("example")
	for id := range protocol.ValidatorID(2) {
		key := sample.GetRegistry(0).Secrets[id].BLS
		vectors = append(vectors, object{"secret_key": hex.EncodeToString(key.Bytes()), "public_key": key.PublicKey(), "digest": digest, "signature": key.Sign(digest)})
	}
	return vectors
}

func buildMerkleVectors(network protocol.Network) (vectors []object) {
	for _, leafCount := range []int{0, 1, 2, 3, 6, 7} {
		leaves, paths := []protocol.Hash{}, [][]protocol.Hash{}
		for index := range leafCount {
			leaves = append(leaves, network.Digest("example", []byte{byte(index)}))
		}
		for index := range leafCount {
			paths = append(paths, protocol.ComputeMerklePath(network, leaves, index))
		}
		vectors = append(vectors, object{"leaves": leaves, "root": protocol.ComputeMerkleRoot(network, leaves), "paths": paths})
	}
	return vectors
}

// buildSeatVectors covers the extreme samples, and both sides of the boundary above the median.
func buildSeatVectors() (vectors []object) {
	for _, input := range []struct {
		stake, totalStake uint64
		expectedSeats     uint32
	}{
		{1, 2000, 20}, {1, 2000, 100}, {800, 3000, 100}, {1, 3, 20}, {1, protocol.MaxTotalStake, 1},
		{protocol.MaxTotalStake - 1, protocol.MaxTotalStake, 100}, {protocol.MaxTotalStake, protocol.MaxTotalStake, 500},
	} {
		countSeats := func(sample uint64) uint32 {
			var result protocol.Hash
			binary.BigEndian.PutUint64(result[:], sample)
			return sortition.CountSeats(result, input.stake, input.totalStake, input.expectedSeats)
		}
		const median = 1 << 63
		low, high := uint64(median), uint64(math.MaxUint64)
		for high-low > 1 {
			if middle := low + (high-low)/2; countSeats(middle) == countSeats(median) {
				low = middle
			} else {
				high = middle
			}
		}
		for _, sample := range []uint64{0, 1, median, low, high, math.MaxUint64} {
			vectors = append(vectors, object{
				"sample": hex.EncodeToString(binary.BigEndian.AppendUint64(nil, sample)), "seats": countSeats(sample),
				"stake": input.stake, "total_stake": input.totalStake, "expected_seats": input.expectedSeats,
			})
		}
	}
	return vectors
}

func buildSortitionVectors(sample *Ledger) (vectors []object) {
	network, registry, parameters := sample.Network, sample.GetRegistry(0), sample.Genesis.Parameters
	roundSeed := network.DeriveRoundSeed(sample.Records[0].Header.SeedSignature, 1)
	for index, draw := range []sortition.Draw{{Role: sortition.RoleProposer}, {Role: sortition.RoleCommittee}, {Period: 258, Step: 3, Role: sortition.RoleCommittee}, {Role: sortition.RoleFirstCommittee}} {
		draw.RoundSeed = roundSeed
		validator, expectedSeats := registry.Snapshot.Validators[index+1], draw.Role.GetExpectedSeats(&parameters)
		key := registry.Secrets[validator.ID].VRF
		proof, result := sortition.Prove(network, key, validator.ID, draw)
		seats := sortition.CountSeats(result, validator.Stake, registry.TotalStake, expectedSeats)
		vectors = append(vectors, object{
			"validator": validator.ID, "secret_seed": hex.EncodeToString(key.Seed()), "vrf_key": validator.Keys.VRF,
			"round_seed": roundSeed, "period": draw.Period, "step": draw.Step, "role": draw.Role,
			"alpha": draw.Digest(network), "proof": proof, "beta": hex.EncodeToString(require.Value(ecvrf.ProofToHash(proof[:]))), "result": result,
			"stake": validator.Stake, "total_stake": registry.TotalStake, "expected_seats": expectedSeats,
			"seats": seats, "priority": sortition.Priority(network, result, seats),
		})
	}
	return vectors
}

func buildChainDigests(sample *Ledger, heights ...uint64) (vectors []object) {
	network, parameters := sample.Network, &sample.Genesis.Parameters
	for _, height := range heights {
		record := &sample.Records[height-1]
		header, committee, epoch := &record.Header, &record.Certificate.Committee, parameters.GetEpoch(height)
		hash := header.Hash(network)
		vectors = append(vectors, object{
			"height": height, "header_encoded": encodeHex(header), "hash": hash, "certificate_encoded": encodeHex(&record.Certificate),
			"seed_message":          network.DigestSeedMessage(epoch, sample.Fork(parameters.GetFirstHeight(epoch)-1).GetHead().SeedAccumulator),
			"round_seed":            network.DeriveRoundSeed(header.SeedSignature, height),
			"proposer_result":       require.Value(sortition.ExtractResult(network, header.Proposer, header.ProposerProof)),
			"committee_vote_digest": network.DigestCommitteeVote(height, committee.Period, committee.Step, header.Parent, hash),
			"commit_digest":         network.DigestCommit(height, record.Certificate.CommitPeriod, hash),
		})
	}
	return vectors
}
