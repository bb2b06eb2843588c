// Structures that only members use. They exist to check the test vectors, so only the vectors' action types are defined.
import assert from 'node:assert/strict';
import {
  account, amount, boolean, currency, defineBytes, defineData, defineDefault, defineEnum, defineList, defineString, defineStruct, hash, id, time, u8, u16, u32, u64, type Codec,
} from '../src/codec.js';
import { validatorKeysCodec } from '../src/structures.js';

export const firmKey = defineStruct({ role: defineEnum(['payment', 'administration', 'access']), public_key: defineBytes(32) });

export const stateCodec = defineStruct({
  salt: hash,
  firms: defineList(defineStruct({ id: u16, name: defineString(64), keys: defineList(firmKey, 64) }), 1024),
  registrations: defineList(defineStruct({ address: defineString(255), possession_proof: defineBytes(48) }), 8192),
  accounts: defineList(defineStruct({ first: account, count: u32, currency, balance: amount, credit_limit: amount }), 2 ** 20, u32),
});

export const rotationProof = defineStruct({
  signing_proof: defineBytes(64), vrf_proof: defineBytes(64), transport_signer: defineBytes(32), transport_proof: defineBytes(64), bls_proof: defineBytes(48),
});

const actionTypes: Record<string, [number, Codec<unknown>]> = {
  open_accounts: [1, defineStruct({ account, count: u32, currency })],
  add_key: [2, defineStruct({ key: firmKey })],
  set_stake: [10, defineStruct({ validator: u16, stake: u64 })],
  fund: [12, defineStruct({ account, currency, amount })],
  set_block_limits: [17, defineStruct({ block_limits: defineStruct({ bytes: u32, batch_count: u32 }) })],
  add_proven_key: [18, defineStruct({ key: firmKey, key_proof: defineBytes(64) })],
  replace_validator_keys: [19, defineStruct({ validator: u16, keys: validatorKeysCodec, rotation_proof: rotationProof })],
  close_accounts: [20, defineStruct({ account, count: u32 })],
  set_encryption_key: [21, defineStruct({ encryption_key: defineBytes(32) })],
  set_settlement_agent: [22, defineStruct({ agent: defineStruct({ currency, firm: u16, public_key: defineBytes(32), max_amount: amount, daily_limit: amount }) })],
  remove_settlement_agent: [23, defineStruct({ currency })],
  set_allowance: [24, defineStruct({ firm: u16, allowance: defineStruct({ transfers_per_s: u32, burst: u32 }) })],
  set_round_interval: [25, defineStruct({ round_interval_ms: u32 })],
  set_instant_payments: [26, defineStruct({ answers_instant_payments: defineDefault(boolean, false) })],
  add_supervisor: [27, defineStruct({ name: defineString(64), supervisor_key: defineBytes(32) })],
  remove_supervisor: [28, defineStruct({ supervisor_key: defineBytes(32) })],
};

export const action: Codec<Uint8Array> = {
  parse(value, path) {
    const { type, ...fieldValues } = value as { type: string };
    const [typeNumber, fields] = actionTypes[type] ?? assert.fail(`${path} has the undefined action type ${type}`);
    return Buffer.concat([u8.encode(typeNumber), fields.encode(fields.parse(fieldValues, path))]);
  },
  encode: (encoded) => encoded,
};
const actions = defineList(action, 4096);

export const operationCodec = defineStruct({ id, kind: u8, payload: defineData(65_280) });
export const administrationCodec = defineStruct({ actions });
export const proposalCodec = defineStruct({ sequence: u64, expiry_ms: time, description: defineString(1024), actions });
export const governanceCodec = defineStruct({
  proposal: proposalCodec,
  approvals: defineList(defineStruct({ firm: u16, public_key: defineBytes(32), signature: defineBytes(64) }), 1024),
});
