// The specification's structures. Field names are those of the JSON, and their order is that of the encoding.
import {
  account, addPresenceByte, addVersion, amount, bitmap, currency, defineArray, defineBytes, defineData, defineDefault, defineEnum, defineInteger, defineList,
  defineObject, defineOpenObject, defineOptional, defineString, defineStruct, formatVersion, hash, id, time, u8, u16, u32, u64, type Codec, type Parsed, type Parser,
} from './codec.js';
import { ZERO_HASH } from './digest.js';
import { getRules, getVersion, type VersionedHeader } from './rules.js';

const ed25519Key = defineBytes(32);
const vrfProof = defineBytes(80);
const blsKey = defineBytes(96);
const blsSignature = defineBytes(48);

export const parametersCodec = defineStruct({
  network_name: defineString(64),
  round_interval_ms: defineInteger(4, 50, 60_000),
  epoch_rounds: defineInteger(4, 4, 1_000_000),
  proposer_seats: defineInteger(4, 1, 100),
  committee_seats: defineInteger(4, 1, 500),
  committee_threshold: u32,
});
export type NetworkParameters = Parsed<typeof parametersCodec>;

export const validatorKeysCodec = defineStruct({
  signing_key: ed25519Key,
  vrf_key: ed25519Key,
  transport_key: defineBytes(32),
  bls_key: blsKey,
});

const validatorCodec = defineStruct({ id: u16, firm: u16, stake: u64, keys: validatorKeysCodec });
export type Validator = Parsed<typeof validatorCodec>;

const validatorsCodec = defineList(validatorCodec, 8192);
const beaconCodec = defineStruct({ commitments: defineList(blsKey, 512), share_firms: defineList(u16, 512) });

export const snapshotCodec = addVersion(defineStruct({ validators: validatorsCodec, beacon: beaconCodec }));
export type Snapshot = Parsed<typeof snapshotCodec>;

const genesisFields = { format_version: formatVersion, parameters: parametersCodec, snapshot: snapshotCodec, state_hash: hash };
/** Parsing drops `state`, which only the members' genesis file has. */
export const genesisCodec = { ...defineStruct(genesisFields), ...defineOpenObject(genesisFields) };

const plainTransferFields = {
  id,
  debit_account: account,
  credit_account: account,
  currency,
  amount,
  reference: defineData(4096),
};
export const plainTransferCodec = defineStruct(plainTransferFields);

/** The other side of funding and defunding. */
export const EXTERNAL_ACCOUNT = 'F65535-0';

/** The fields of each kind, in the order of their encoding. The order of the kinds is that of their numbers. */
const KIND_FIELDS = {
  return: ['return_of'], leg: ['group'], funding: [], defunding: [],
  reservation: ['reserve_until_ms', 'hash_lock'], post: ['reservation', 'preimage'], void: ['reservation'], release: [],
  queueable: ['queue_until_ms', 'priority'], cancellation: ['queued_payment'], settlement: [], discard: [], message: [],
} as const;
const kindCodec = defineEnum(Object.keys(KIND_FIELDS) as (keyof typeof KIND_FIELDS)[]);
const deadline = defineInteger(8, 1, Number.MAX_SAFE_INTEGER);
const priorityCodec = defineEnum(['normal', 'urgent', 'low'], 0);
export type Priority = Parsed<typeof priorityCodec>;

const requiredKindFields = {
  return_of: id, group: defineStruct({ hash, leg_index: u16, leg_count: u16 }), reserve_until_ms: deadline, reservation: id, queue_until_ms: deadline, queued_payment: id,
};
const kindFields = { ...requiredKindFields, hash_lock: addPresenceByte(hash), preimage: addPresenceByte(defineBytes(32)), priority: defineDefault(priorityCodec, 'normal') };
type KindField = keyof typeof kindFields;
const extensionFields = {
  kind: defineOptional(kindCodec),
  ...(Object.fromEntries(Object.entries(kindFields).map(([name, codec]) => [name, defineOptional<unknown>(codec)])) as {
    [Name in KindField]: Parser<Parsed<(typeof kindFields)[Name]> | undefined>;
  }),
};
const transferParser = defineObject({ ...plainTransferFields, ...extensionFields });

export type PlainTransfer = Parsed<typeof plainTransferCodec>;
/** A transfer without `kind` is plain. */
export type Transfer = PlainTransfer & Partial<Pick<Parsed<typeof transferParser>, keyof typeof extensionFields>>;

function listKindFields({ kind }: Transfer): readonly KindField[] {
  return kind === undefined ? [] : KIND_FIELDS[kind];
}

/** Reports whether `transfer` has each required field of its kind, and no field of another kind. */
export function hasFieldsOfKind(transfer: Transfer): boolean {
  const names = listKindFields(transfer);
  return (Object.keys(kindFields) as KindField[]).every((name) => (transfer[name] === undefined ? !(names.includes(name) && name in requiredKindFields) : names.includes(name)));
}

/** A Transfer or an ExtendedTransfer. `encode` requires hasFieldsOfKind. */
export const transferCodec: Codec<Transfer> = {
  parse: (value, path) => Object.fromEntries(Object.entries(transferParser.parse(value, path)).filter(([, field]) => field !== undefined)) as Transfer,
  encode(transfer) {
    const parts = [plainTransferCodec.encode(transfer)];
    if (transfer.kind !== undefined) parts.push(kindCodec.encode(transfer.kind));
    for (const name of listKindFields(transfer)) parts.push((kindFields[name] as Codec<unknown>).encode(transfer[name]));
    return Buffer.concat(parts);
  },
};

export const predecessorCodec = defineStruct({ id, nonce: u32 });

/** A transaction's fields after the format version, up to `expiry_ms`. */
export const transactionPrefixCodec = defineStruct({ network_tag: defineBytes(4), firm: u16, public_key: ed25519Key, expiry_ms: time });

export const resultCodec = defineEnum([
  'settled', 'insufficient_funds', 'unknown_debit_account', 'unknown_credit_account', 'currency_mismatch', 'balance_overflow',
  'firm_suspended', 'malformed_operation', 'action_not_permitted', 'insufficient_approval', 'wrong_sequence', 'proposal_expired',
  'unknown_firm', 'unknown_validator', 'unknown_account', 'unknown_key', 'account_exists', 'duplicate_key', 'invalid_key',
  'invalid_possession_proof', 'beacon_bound_violated', 'last_administration_key', 'limit_exceeded', 'invalid_action',
  'account_not_empty', 'unknown_original', 'return_exceeds_original', 'group_rejected', 'agent_limit_exceeded',
  'reserved', 'voided', 'timed_out', 'unknown_reservation', 'deadline_passed', 'deadline_too_late', 'amount_mismatch', 'wrong_preimage',
  'queued', 'cancelled', 'unknown_queued_payment', 'delivered',
]);

const version1HeaderFields = {
  height: u64,
  period: u32,
  parent: hash,
  timestamp_ms: time,
  next_round_time_ms: time,
  proposer: u16,
  proposer_proof: vrfProof,
  seed_signature: blsSignature,
  seed_accumulator: hash,
  snapshot_hash: hash,
  next_snapshot_hash: hash,
  manifest_hash: hash,
  entry_count: u32,
  entries_root: hash,
  state_hash: hash,
};
const version2HeaderFields = { ...version1HeaderFields, checkpoint_hash: hash };
const version3HeaderFields = {
  ...version2HeaderFields,
  proposed_manifest_hash: defineDefault(hash, ZERO_HASH),
  history_root: defineDefault(hash, ZERO_HASH),
};
const version5HeaderFields = { ...version3HeaderFields, round_interval_ms: defineDefault(u32, 0) };

const version1HeaderCodec = defineStruct(version1HeaderFields);
const version2HeaderCodec = defineStruct(version2HeaderFields);
const version3HeaderCodec = defineStruct(version3HeaderFields);
const version5HeaderCodec = defineStruct(version5HeaderFields);
const versionParser = defineOpenObject({ version: defineOptional(defineInteger(1, 1, 0xff)) });

export type Header = VersionedHeader & Parsed<typeof version1HeaderCodec> & Partial<Parsed<typeof version5HeaderCodec>>;

/** Returns the codec of the fields that follow `version`. */
function selectHeaderCodec(header: VersionedHeader): Codec<Header> {
  const { version } = getRules(header);
  if (version === 1) return version1HeaderCodec;
  if (version === 2) return version2HeaderCodec;
  return version < 5 ? version3HeaderCodec : version5HeaderCodec;
}

export const headerCodec: Codec<Header> = {
  parse(value, path) {
    const { version } = versionParser.parse(value, path);
    const fields = Object.fromEntries(Object.entries(value as object).filter(([name]) => name !== 'version'));
    const header = selectHeaderCodec({ version }).parse(fields, path);
    return version === undefined ? header : { version, ...header };
  },
  encode: (header) => Buffer.concat([u8.encode(getVersion(header)), selectHeaderCodec(header).encode(header)]),
};

const voteCodec = defineStruct({ validator: u16, proof: vrfProof, signature: defineBytes(64) });

const commitFields = { commit_period: u32, commit: defineStruct({ signers: bitmap, signature: blsSignature }) };

export const certificateCodec = defineStruct({
  committee: defineStruct({ period: u32, step: u8, votes: defineList(voteCodec, 1024) }),
  ...commitFields,
});
export type Certificate = Parsed<typeof certificateCodec>;

const blockFields = { header: headerCodec, certificate: certificateCodec };
const blockParser = defineObject(blockFields);
export type CertifiedBlock = Parsed<typeof blockParser>;

export const recordParser = defineOpenObject({ ...blockFields, snapshot: defineOptional(snapshotCodec) });
export type ChainRecord = Parsed<typeof recordParser>;

export const positionParser = defineObject({ height: u64, index: u32 });

const entryParser = defineObject({
  firm: u16,
  transfer: transferCodec,
  position: positionParser,
  result: resultCodec,
  salt: hash,
  path: defineArray(hash),
});
export type Entry = Parsed<typeof entryParser>;

export const provenEntryParser = defineOpenObject({ header: headerCodec, entry: entryParser });
/** An entry with the header that its path leads to. Nothing has verified that header. */
export type ProvenEntry = Parsed<typeof provenEntryParser>;

const snapshotChangeParser = defineObject({
  header: headerCodec,
  ...commitFields,
  removed: defineArray(u16),
  validators: validatorsCodec,
  beacon: defineOptional(beaconCodec),
});
export type SnapshotChange = Parsed<typeof snapshotChangeParser>;

export const historyProofParser = defineObject({ checkpoint_height: u64, path: defineArray(hash) });
export type HistoryProof = Parsed<typeof historyProofParser>;

export const receiptParser = defineObject({
  format_version: defineInteger(1, 1, 2),
  genesis_hash: hash,
  handoffs: defineArray(defineObject({ ...blockFields, next_snapshot: defineOptional(snapshotCodec) })),
  snapshot_changes: defineArray(snapshotChangeParser),
  block: blockParser,
  history_proof: defineOptional(historyProofParser),
  entry: entryParser,
});
export type Receipt = Parsed<typeof receiptParser>;
