import { setTimeout as sleep } from 'node:timers/promises';
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { defineData, id as idCodec, u8, u16 } from '../src/codec.js';
import { computeDigest } from '../src/digest.js';
import { transactionPrefixCodec } from '../src/structures.js';
import type { Cluster } from './cluster.js';
import type { Request } from './history.js';
import type { Random } from './random.js';
import type { Recorder } from './recorder.js';

const OPERATION_KINDS = { administration: 1, governance: 2 };
const KEY_ACTIONS = { add: 18, revoke: 3 };
const KEY_ROLES = { payment: 1, access: 3 };
const RETRY_DELAY_MS = 200;

export interface OperationFields {
  firm: number;
  id: string;
  kind: keyof typeof OPERATION_KINDS;
  expiryMs: number;
  payload: Uint8Array;
}

export type KeyAction = keyof typeof KEY_ACTIONS;

/** Returns the payload of an administration operation that adds or revokes the public key of `secretKey`. */
export function encodeKeyChange(cluster: Cluster, firm: number, action: KeyAction, role: keyof typeof KEY_ROLES, secretKey: Uint8Array): Uint8Array {
  const key = Buffer.concat([u8.encode(KEY_ROLES[role]), ed25519.getPublicKey(secretKey)]);
  const digest = computeDigest(cluster.network.genesisHash, 'key-possession', u16.encode(firm), key);
  const proof = action === 'add' ? [ed25519.sign(hexToBytes(digest), secretKey)] : [];
  return Buffer.concat([u16.encode(1), u8.encode(KEY_ACTIONS[action]), key, ...proof]);
}

/** Returns a transaction in base64, signed with the administration key of `firm`. */
export function signOperation(cluster: Cluster, { firm, id, kind, expiryMs, payload }: OperationFields): string {
  const secretKey = cluster.readKey(firm, 'administration');
  const { genesisHash } = cluster.network;
  const fields = { network_tag: genesisHash.slice(0, 8), firm, public_key: bytesToHex(ed25519.getPublicKey(secretKey)), expiry_ms: expiryMs };
  const body = Buffer.concat([
    u8.encode(1),
    transactionPrefixCodec.encode(fields),
    u16.encode(0),
    idCodec.encode(id),
    u8.encode(OPERATION_KINDS[kind]),
    defineData(payload.length).encode(Buffer.from(payload).toString('base64')),
  ]);
  return Buffer.concat([body, ed25519.sign(hexToBytes(computeDigest(genesisHash, 'transaction', body)), secretKey)]).toString('base64');
}

/** Sends the same bytes to random validators, and returns the final status. Returns undefined if `signal` aborts before there is one. */
export async function submitOperation(cluster: Cluster, recorder: Recorder, random: Random, request: Request & { kind: 'operation' }, signal: AbortSignal): Promise<string | undefined> {
  do {
    const { httpStatus, body } = await recorder.sendRequest(random.drawElement(cluster.validators), request);
    if (httpStatus === 200 || (httpStatus >= 400 && httpStatus < 429)) return String(body.results?.[0]?.status);
    await sleep(RETRY_DELAY_MS);
  } while (!signal.aborted);
  return undefined;
}
