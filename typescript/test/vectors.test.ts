import assert from 'node:assert/strict';
import { test } from 'node:test';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { computeCommitDigest, computeSeedMessage, computeVoteDigest, hashHeader, verifyProposer } from '../src/block.js';
import { u8, u16, u32, type Codec } from '../src/codec.js';
import { computeDigest, ZERO_HASH } from '../src/digest.js';
import { computeEpoch, createGenesisHead, signTransaction, verifyChain, verifyReceipt, verifyRecord, type FailureCode } from '../src/index.js';
import { computePathRoot } from '../src/receipt.js';
import { decodeBlsKey, verifyBls, verifyEd25519, verifyVrf } from '../src/signatures.js';
import { computeAlpha, computeRoundSeed, countSeats, verifySeats } from '../src/sortition.js';
import { certificateCodec, headerCodec, parametersCodec, snapshotCodec, transactionPrefixCodec, transferCodec, validatorKeysCodec } from '../src/structures.js';
import { hashTransfer } from '../src/transaction.js';
import { flipBit, getElement, network, vectors, type TransactionVector } from './fixtures.js';
import { action, administrationCodec, firmKey, governanceCodec, operationCodec, proposalCodec, rotationProof, stateCodec } from './member-structures.js';

const { genesisHash } = network;

function encodeJson<T>(codec: Codec<T>, json: unknown): string {
  return bytesToHex(codec.encode(codec.parse(json, 'vector')));
}

const chain = [...vectors.chain, ...vectors.upgrade_chain, ...vectors.history_chain, ...vectors.version_4_chain, ...vectors.version_5_chain];
const chainCases = [...vectors.chain_cases, ...vectors.upgrade_chain_cases, ...vectors.history_chain_cases, ...vectors.version_4_chain_cases, ...vectors.version_5_chain_cases];
const receiptCases = [
  ...vectors.receipt_cases, ...vectors.upgrade_receipt_cases, ...vectors.settlement_receipt_cases, ...vectors.history_receipt_cases,
  ...vectors.version_4_receipt_cases, ...vectors.version_5_receipt_cases, ...vectors.pending_receipt_cases,
];

/** heads[h] is the head at height h. */
const heads = [createGenesisHead(network)];
for (const record of chain) heads.push(verifyRecord(network, getElement(heads, -1), record));

test('every section of the vector file is nonempty and has a test', () => {
  const testedSections = [
    'bls', 'chain', 'chain_cases', 'chain_digests', 'ed25519', 'genesis',
    'history_chain', 'history_chain_cases', 'history_chain_digests', 'history_receipt_cases', 'ledger_endings', 'merkle',
    'pending_receipt_cases', 'pending_transactions', 'recall_contents', 'receipt_cases', 'seat_counts',
    'settlement_receipt_cases', 'settlement_transactions', 'sortition', 'transactions',
    'upgrade', 'upgrade_actions', 'upgrade_chain', 'upgrade_chain_cases', 'upgrade_chain_digests', 'upgrade_receipt_cases',
    'version_4_chain', 'version_4_chain_cases', 'version_4_chain_digests', 'version_4_receipt_cases',
    'version_5_actions', 'version_5_chain', 'version_5_chain_cases', 'version_5_chain_digests', 'version_5_receipt_cases',
  ];
  assert.deepEqual(Object.keys(vectors).sort(), testedSections);
  for (const [name, section] of Object.entries(vectors)) assert(Object.keys(section as object).length > 0, `${name} is empty`);
});

test('genesis', () => {
  const vector = vectors.genesis;
  assert.equal(genesisHash, vector.genesis_hash);
  assert.equal(network.genesisValidators.hash, vector.snapshot_hash);
  assert.equal(encodeJson(parametersCodec, vector.public.parameters), vector.parameters_encoded);
  assert.equal(encodeJson(snapshotCodec, vector.public.snapshot), vector.snapshot_encoded);
  assert.equal(encodeJson(stateCodec, vector.state), vector.state_encoded);
  assert.equal(computeDigest(ZERO_HASH, 'genesis-state', vector.state_encoded), vector.public.state_hash);
  assert.equal(computeDigest(ZERO_HASH, 'network-name', utf8ToBytes(network.parameters.network_name)), vector.pre_genesis_hash);

  const { registrations } = stateCodec.parse(vector.state, 'state');
  for (const [index, { keys }] of vector.public.snapshot.validators.entries()) {
    const digest = computeDigest(vector.pre_genesis_hash, 'possession', validatorKeysCodec.encode(keys));
    if (index === 0) assert.equal(digest, vector.possession_digest);
    const proof = getElement(registrations, index).possession_proof;
    assert(verifyBls([decodeBlsKey(keys.bls_key)], digest, proof, 'BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_'));
  }
});

test('upgrade_actions', () => {
  for (const vector of [...vectors.upgrade_actions, ...vectors.version_5_actions]) assert.equal(encodeJson(action, vector.action), vector.encoded);

  const addition = getElement(vectors.upgrade_actions, 0);
  const key = firmKey.parse(addition.action['key'], 'key');
  const keyDigest = computeDigest(genesisHash, 'key-possession', u16.encode(addition.firm), firmKey.encode(key));
  assert.equal(keyDigest, addition.digest);
  assert.ok(verifyEd25519(key.public_key, keyDigest, String(addition.action['key_proof'])));

  const replacement = getElement(vectors.upgrade_actions, 1);
  const keys = validatorKeysCodec.parse(replacement.action['keys'], 'keys');
  const proof = rotationProof.parse(replacement.action['rotation_proof'], 'rotation_proof');
  const replacedKey = network.genesisValidators.getValidator(1).keys.signing_key;
  const digest = computeDigest(vectors.genesis.pre_genesis_hash, 'rotation', replacedKey, validatorKeysCodec.encode(keys));
  assert.equal(digest, replacement.digest);
  assert.ok(verifyEd25519(keys.signing_key, digest, proof.signing_proof));
  assert.ok(verifyEd25519(keys.vrf_key, digest, proof.vrf_proof));
  assert.ok(verifyEd25519(proof.transport_signer, digest, proof.transport_proof));
  assert.equal(bytesToHex(ed25519.utils.toMontgomery(hexToBytes(proof.transport_signer))), keys.transport_key);
});

test('upgrade', () => {
  const { version, release, description, state_hash: stateHash } = vectors.upgrade;
  const sentence = `Activate protocol version ${version}, supported by release ${release}.`;
  assert.equal(`${sentence} Check: ${computeDigest(genesisHash, 'activate-version', utf8ToBytes(sentence))}`, description);
  assert.equal(computeDigest(ZERO_HASH, 'genesis-state', vectors.genesis.state_encoded, u8.encode(version)), stateHash);
});

function checkOperationVector(vector: TransactionVector, operation: NonNullable<TransactionVector['operation']>): void {
  assert.equal(encodeJson<unknown>(operation.kind === 1 ? administrationCodec : governanceCodec, operation.payload), operation.payload_encoded);
  const encodedOperation = encodeJson(operationCodec, { id: operation.id, kind: operation.kind, payload: Buffer.from(operation.payload_encoded, 'hex').toString('base64') });
  const body = { network_tag: genesisHash.slice(0, 8), firm: vector.firm, public_key: vector.public_key, expiry_ms: vector.expiry_ms };
  const encodedBody = `01${encodeJson(transactionPrefixCodec, body)}0000`;
  const signature = bytesToHex(ed25519.sign(hexToBytes(vector.signing_digest), hexToBytes(vector.secret_seed)));
  assert.equal(encodedBody + encodedOperation + signature, vector.encoded);
  assert.deepEqual([computeDigest(genesisHash, 'operation', u16.encode(vector.firm), encodedOperation)], vector.content_hashes);
  if (operation.kind === 2) {
    const { proposal, approvals } = governanceCodec.parse(operation.payload, 'payload');
    const digest = computeDigest(genesisHash, 'governance', proposalCodec.encode(proposal));
    assert.equal(digest, vector.proposal_digest);
    for (const approval of approvals) assert(verifyEd25519(approval.public_key, digest, approval.signature));
  }
}

for (const vector of vectors.transactions) {
  test(`transactions: ${vector.name}`, () => {
    const { firm, transfers = [] } = vector;
    if (vector.operation) {
      checkOperationVector(vector, vector.operation);
    } else {
      assert.equal(bytesToHex(signTransaction(network, hexToBytes(vector.secret_seed), { firm, expiryMs: vector.expiry_ms, predecessor: vector.predecessor, transfers })), vector.encoded);
      assert.deepEqual(transfers.map((transfer) => hashTransfer(network, firm, transferCodec.parse(transfer, 'transfer'))), vector.content_hashes);
    }
    assert.equal(computeDigest(genesisHash, 'transaction', vector.encoded.slice(0, -128)), vector.signing_digest);
    const salts = vector.content_hashes.map((_, index) => computeDigest(genesisHash, 'salt', vector.encoded.slice(-128), u16.encode(index)));
    assert.deepEqual(salts, vector.salts);
  });
}

test('ed25519', () => {
  for (const vector of vectors.ed25519) assert.equal(verifyEd25519(vector.public_key, vector.digest, vector.signature), vector.valid, vector.name);
});

test('bls', () => {
  for (const { public_key: publicKey, secret_key: secretKey, digest, signature } of vectors.bls) {
    assert.equal(bls12_381.shortSignatures.getPublicKey(hexToBytes(secretKey)).toHex(true), publicKey);
    assert(verifyBls([decodeBlsKey(publicKey)], digest, signature));
    assert(!verifyBls([decodeBlsKey(publicKey)], flipBit(digest, 0), signature));
  }
});

test('merkle', () => {
  for (const { leaves, paths, root } of vectors.merkle) {
    if (leaves.length === 0) assert.equal(root, ZERO_HASH);
    for (const [index, leaf] of leaves.entries()) {
      const path = getElement(paths, index);
      assert.equal(computePathRoot(network, leaf, index, leaves.length, path), root);
      assert.notEqual(computePathRoot(network, leaf, index + 1, leaves.length, path), root);
    }
  }
});

test('seat_counts', () => {
  for (const vector of vectors.seat_counts) {
    const seatCount = countSeats(BigInt(`0x${vector.sample}`), BigInt(vector.stake), BigInt(vector.total_stake), vector.expected_seats);
    assert.equal(seatCount, vector.seats, JSON.stringify(vector));
  }
});

test('sortition', () => {
  for (const vector of vectors.sortition) {
    const draw = { ...vector, roundSeed: vector.round_seed };
    assert.equal(computeAlpha(network, draw), vector.alpha);
    assert.equal(verifyVrf(vector.vrf_key, vector.alpha, vector.proof), vector.beta);
    assert.deepEqual(verifySeats(network, network.genesisValidators, vector.validator, draw, vector.proof), { result: vector.result, seatCount: vector.seats });
    const priorities = Array.from({ length: vector.seats }, (_, seat) => computeDigest(genesisHash, 'seat-priority', vector.result, u32.encode(seat)));
    assert.equal(priorities.sort()[0], vector.priority);
  }
});

test('chain', async () => {
  const head = await verifyChain(network, chain);
  assert.equal(head.header.height, chain.length);
  assert.equal(head.header.version, 5);
  assert.notEqual(head.validators.hash, network.genesisValidators.hash);
});

test('chain_digests', () => {
  for (const vector of [...vectors.chain_digests, ...vectors.upgrade_chain_digests, ...vectors.history_chain_digests, ...vectors.version_4_chain_digests, ...vectors.version_5_chain_digests]) {
    const record = getElement(chain, vector.height - 1);
    const epoch = computeEpoch(network, vector.height);
    const accumulator = getElement(heads, epoch * network.parameters.epoch_rounds).header.seed_accumulator;
    const actual = {
      height: record.header.height,
      header_encoded: encodeJson(headerCodec, record.header),
      certificate_encoded: encodeJson(certificateCodec, record.certificate),
      hash: hashHeader(network, record.header),
      seed_message: computeSeedMessage(network, epoch, accumulator),
      round_seed: computeRoundSeed(network, record.header),
      proposer_result: verifyProposer(network, getElement(heads, vector.height).validators, record.header),
      committee_vote_digest: computeVoteDigest(network, record),
      commit_digest: computeCommitDigest(network, record),
    };
    assert.deepEqual(actual, vector);
  }
});

for (const { name, prefix_length: prefixLength, records, height, cause } of chainCases) {
  test(`chain_cases: ${name}`, async () => {
    const verification = verifyChain(network, records, getElement(heads, prefixLength));
    if (cause) await assert.rejects(verification, { name: 'VerificationError', code: cause, height });
    else assert.equal((await verification).header.height, prefixLength + records.length);
  });
}

for (const { name, receipt, checkpoint_height: trustedHeight = 0, cause } of receiptCases) {
  test(`receipt_cases: ${name}`, () => {
    const verify = () => verifyReceipt(network, receipt, trustedHeight > 0 ? getElement(heads, trustedHeight) : 'trust_retired_keys');
    if (cause) assert.throws(verify, { name: 'VerificationError', code: cause });
    else assert.deepEqual(verify().position, receipt.entry.position);
    for (const genesisOnly of trustedHeight > 0 ? [] : [undefined, createGenesisHead(network)]) {
      assert.throws(() => verifyReceipt(network, receipt, genesisOnly), { code: cause || 'checkpoint_needed' });
    }
  });
}

// The cases above take their causes from the vector file. This table keeps a regenerated file from dropping a forgery or changing its cause.
const requiredForgeries: Record<string, FailureCode> = {
  forged_proposer_proof: 'invalid_sortition_proof',
  forged_committee_proof: 'invalid_sortition_proof',
  proposer_proof_over_other_seed: 'invalid_sortition_proof',
  committee_proofs_over_other_seed: 'invalid_sortition_proof',
  proposer_key_from_previous_snapshot: 'invalid_sortition_proof',
  block_over_previous_snapshot: 'wrong_snapshot',
  proposer_without_seat: 'no_seat',
  committee_one_seat_below_threshold: 'committee_below_threshold',
  committee_step_4: 'invalid_step',
  commit_exactly_two_thirds: 'insufficient_stake',
  committee_member_counted_twice: 'duplicate_signer',
  commit_signer_counted_twice: 'invalid_aggregate_signature',
  altered_amount: 'invalid_entry_proof',
  altered_result: 'invalid_entry_proof',
  missing_block: 'wrong_height',
  reordered_blocks: 'wrong_height',
  version_raised_inside_epoch: 'wrong_version',
  version_lowered_in_next_epoch: 'wrong_version',
  unsupported_version: 'unsupported_version',
  committee_after_commit: 'invalid_period',
  fallback_seed_in_version_1: 'invalid_seed',
  altered_history_root: 'wrong_history_root',
  round_interval_changed_inside_epoch: 'invalid_round_interval',
  first_committee_one_seat_below_threshold: 'committee_below_threshold',
  queued_shown_as_settled: 'invalid_entry_proof',
  retired_keys_after_trusted_head: 'wrong_snapshot',
  retired_keys_with_forged_path: 'invalid_history_proof',
};

test('the vector file has each required forgery, with its cause', () => {
  for (const [name, cause] of Object.entries(requiredForgeries)) {
    const causes = [...chainCases, ...receiptCases].filter((vector) => vector.name === name).map((vector) => vector.cause);
    assert.deepEqual([...new Set(causes)], [cause], name);
  }
});
