// The transfer IDs that connectors and payment files derive. See deriveMessageID and deriveAttemptID of package
// connector, and DeriveRetryID of package paymentcsv.

const UUID_PATTERN = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i;
const NIL_UUID = '00000000-0000-0000-0000-000000000000';
/** The greatest length of a TxId or RtrId, in characters. */
const MAX_MESSAGE_ID_LENGTH = 35;
const encoder = new TextEncoder();

/** @param {string} text */
const parseHex = (text) => (text.match(/[\da-f]{2}/g) ?? []).map((digits) => parseInt(digits, 16));

/** @param {string} digits */
const formatUuid = (digits) => digits.replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');

/** Returns a version 4 UUID. @type {(tag: string, network: Iterable<number>, content: Iterable<number>) => Promise<string>} */
async function hashToUuid(tag, network, content) {
  const id = new Uint8Array(await crypto.subtle.digest('SHA-256', Uint8Array.of(tag.length, ...encoder.encode(tag), ...network, ...content)), 0, 16);
  id[6] = ((id[6] ?? 0) & 0x0f) | 0x40;
  id[8] = ((id[8] ?? 0) & 0x3f) | 0x80;
  return formatUuid(Array.from(id, (byte) => byte.toString(16).padStart(2, '0')).join(''));
}

/** @type {(genesisHash: string, ...fields: string[]) => Promise<string>} */
const hashConnectorId = (genesisHash, ...fields) => hashToUuid('connector-id', parseHex(genesisHash), encoder.encode(fields.join('\0')));

/** Returns the first attempt's ID for each kind of key that `key` can be. @type {(genesisHash: string, key: string) => Promise<{keyKind: string, id: string}[]>} */
export async function deriveFirstIds(genesisHash, key) {
  if (UUID_PATTERN.test(key) && key !== NIL_UUID) return [{ keyKind: 'transfer ID or UETR', id: key.toLowerCase() }];
  const domains = [...key].length > MAX_MESSAGE_ID_LENGTH ? { 'idempotency key': 'key' } : { 'idempotency key': 'key', TxId: 'transaction-id', RtrId: 'return-id' };
  const ids = await Promise.all(Object.entries(domains).map(async ([keyKind, domain]) => ({ keyKind, id: await hashConnectorId(genesisHash, domain, key) })));
  // The commands take a transfer ID with any hyphens.
  const digits = key.replaceAll('-', '').toLowerCase();
  return /^[\da-f]{32}$/.test(digits) ? [{ keyKind: 'transfer ID', id: formatUuid(digits) }, ...ids] : ids;
}

/** @type {(genesisHash: string, firstId: string, number: number) => Promise<string>} */
export const deriveResubmissionId = (genesisHash, firstId, number) => hashConnectorId(genesisHash, 'resubmission', firstId, String(number));

/** The marker has a position before the resubmission is signed. @type {(genesisHash: string, resubmissionId: string) => Promise<string>} */
export const deriveMarkerId = (genesisHash, resubmissionId) => hashConnectorId(genesisHash, 'resubmission-marker', resubmissionId);

/** Returns the ID with which a payment file pays a rejected row again. @param {string} rejectedId */
export const deriveRetryId = (rejectedId) => hashToUuid('payment-file-retry', new Uint8Array(32), parseHex(rejectedId));
