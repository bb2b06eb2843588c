// Recalls and their answers, each of which is one encrypted message.
import { setTimeout as sleep } from 'node:timers/promises';
import { ApiError, type Client } from './client.js';
import { checkFormat, defineData, defineEnum, defineString, defineStruct, id, u16, type Parsed } from './codec.js';
import { openReference, sealReference } from './envelope.js';
import { buildMessageTransfer, type Message } from './messages.js';
import type { Network } from './network.js';
import type { TransferRecord } from './responses.js';
import { getFirm, RETURNABLE_KINDS } from './settlement.js';
import type { Transfer } from './structures.js';

const PLAINTEXT_TYPE = 3;
const TYPES = ['request', 'accepted', 'refused', 'pending'] as const;
const FIXED_BYTES = 20;
const PENDING_POLL_MS = 200;
const contentCodec = defineStruct({ type: defineEnum(TYPES, 0), payer_firm: u16, original_id: id, reason: defineString(4), text: defineString(2048), document: defineData(4096) });

/** `reason` is empty or an ISO 20022 code. `document` is empty, or the base64 of a Zstandard frame with a camt.056 or camt.029. */
export type RecallContent = Parsed<typeof contentCodec>;
export type RecallRequest = Pick<RecallContent, 'type' | 'payer_firm' | 'original_id'> & Partial<Pick<RecallContent, 'reason' | 'text'>>;

/** A delivered message has a `fault` if it is unreadable, or is about no payment between its two firms. `returnedAmount` is current. */
export type Recall = { readonly fault: string } | { readonly content: RecallContent; readonly original: Transfer; readonly returnedAmount: string };

function parseContent(value: unknown): RecallContent {
  const content = contentCodec.parse(value, 'content');
  checkFormat(/^[A-Z0-9]*$/.test(content.reason), 'content.reason', 'uppercase letters or digits');
  return content;
}

export function encodeRecallContent(request: RecallRequest): Uint8Array {
  return Buffer.concat([Uint8Array.of(PLAINTEXT_TYPE), contentCodec.encode(parseContent({ reason: '', text: '', ...request }))]);
}

export function decodeRecallContent(plaintext: Buffer): RecallContent {
  let offset = FIXED_BYTES;
  const readField = (): Buffer => plaintext.subarray(offset + 2, (offset += 2 + plaintext.readUInt16BE(offset)));
  const content = parseContent({
    type: TYPES[plaintext.readUInt8(1)], payer_firm: plaintext.readUInt16BE(2), original_id: plaintext.toString('hex', 4, FIXED_BYTES).replace(/^(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-'),
    reason: readField().toString(), text: readField().toString(), document: readField().toString('base64'),
  });
  checkFormat(plaintext.equals(encodeRecallContent(content)), 'content', 'the encoding of a recall');
  return content;
}

/** Encrypts and reads the recalls of one firm. `secretKeys` are its current and earlier results of parseEncryptionKey. */
export class Recalls {
  readonly #client: Client;
  readonly #network: Network;
  readonly #firm: number;
  readonly #secretKeys: readonly Uint8Array[];

  constructor(client: Client, network: Network, firm: number, secretKeys: readonly Uint8Array[]) {
    this.#client = client;
    this.#network = network;
    this.#firm = firm;
    this.#secretKeys = secretKeys;
  }

  /**
   * Returns the argument of signMessages. If `messageId` already has a position with this content, that is the recorded message, so a
   * retry gets the first outcome. `id_conflict` can mean that an earlier attempt was still in flight: call this again before you take a new ID.
   * Throws RangeError unless the firm is the payer, for a request, or else the payee, of a settled or reserved payment.
   */
  async createMessage(messageId: string, request: RecallRequest, signal: AbortSignal): Promise<Message> {
    const plaintext = encodeRecallContent(request);
    const original = await this.#findOriginal(request, signal);
    const [sender, recipient] = original === undefined ? [] : listParties(request, original);
    if (sender !== this.#firm || recipient === undefined) throw new RangeError(describeMissingOriginal(request, this.#firm));
    const recorded = await this.#findRecordedContent(messageId, plaintext, signal);
    if (recorded !== undefined) return { id: messageId, recipient, content: recorded };
    const publicKeys = await this.#client.getEncryptionKeys(signal);
    const getKey = (firm: number): string => {
      const key = publicKeys.get(firm);
      if (key === undefined) throw new RangeError(`firm ${firm} has published no encryption key`);
      return key;
    };
    const message = { id: messageId, recipient, content: '' };
    return { ...message, content: await sealReference(this.#network, buildMessageTransfer(sender, message), [getKey(sender), getKey(recipient)], plaintext) };
  }

  /** Decrypts the transfer of an element of Client.followMessages, and checks its link. Only a failed request throws. During an outage of the archive any sender can cause that, so keep such a message for later, and read on. */
  async readMessage(message: Transfer, signal: AbortSignal): Promise<Recall> {
    let content: RecallContent;
    try {
      content = decodeRecallContent(await openReference(this.#network, message, this.#secretKeys));
    } catch (error) {
      return { fault: String(error) };
    }
    const [sender, recipient] = [getFirm(message.debit_account), getFirm(message.credit_account)];
    const original = content.payer_firm === (content.type === 'request' ? sender : recipient) ? await this.#findOriginal(content, signal) : undefined;
    if (original === undefined || listParties(content, original).join() !== [sender, recipient].join()) return { fault: describeMissingOriginal(content, sender) };
    return { content, original, returnedAmount: await this.#client.getReturnedAmount(content.payer_firm, content.original_id, signal) };
  }

  /** Returns the ciphertext of the firm's message `messageId`, if that has `plaintext`. It waits while the ID is pending. */
  async #findRecordedContent(messageId: string, plaintext: Uint8Array, signal: AbortSignal): Promise<string | undefined> {
    for (; ; await sleep(PENDING_POLL_MS, undefined, { signal })) {
      let record: TransferRecord;
      try {
        record = await this.#client.getTransfer(this.#firm, messageId, signal);
      } catch (error) {
        if (error instanceof ApiError && error.code === 'not_found') return undefined;
        throw error;
      }
      if (record.status === 'pending') continue;
      const { transfer } = record;
      return transfer?.kind === 'message' && (await openReference(this.#network, transfer, this.#secretKeys)).equals(plaintext) ? transfer.reference : undefined;
    }
  }

  /** Returns the payment that `request` names, if that is between two firms, and has settled or was reserved. */
  async #findOriginal({ payer_firm: payer, original_id: originalId }: RecallRequest, signal: AbortSignal): Promise<Transfer | undefined> {
    let record: TransferRecord;
    try {
      record = await this.#client.getTransfer(payer, originalId, signal);
      if (record.status === 'queued') record = await this.#client.getEnding(payer, originalId, signal);
    } catch (error) {
      if (error instanceof ApiError && (error.code === 'not_found' || error.code === 'forbidden')) return undefined;
      throw error;
    }
    const { status, transfer } = record;
    const isKnownToPayee = status === 'reserved' || (status === 'settled' && RETURNABLE_KINDS.has(transfer?.kind));
    return isKnownToPayee && transfer !== undefined && getFirm(transfer.debit_account) === payer && getFirm(transfer.credit_account) !== payer && transfer.kind !== 'post' ? transfer : undefined;
  }
}

/** Returns the sender and the recipient of a message about `original`. */
function listParties({ type }: RecallRequest, original: Transfer): number[] {
  const firms = [getFirm(original.debit_account), getFirm(original.credit_account)];
  return type === 'request' ? firms : firms.reverse();
}

function describeMissingOriginal({ type, payer_firm: payer, original_id: originalId }: RecallRequest, sender: number): string {
  return `${payer}/${originalId} is no settled or reserved payment between the two firms whose ${type === 'request' ? 'payer' : 'payee'} is firm ${sender}`;
}
