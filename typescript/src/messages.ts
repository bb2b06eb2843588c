// The entries of protocol version 5 that move no money.
import type { Network } from './network.js';
import { signExtended, type Signer } from './settlement.js';
import type { Transfer } from './structures.js';

export interface Message {
  readonly id: string;
  readonly recipient: number;
  /** Base64. Every validator can read it, unless it is encrypted. */
  readonly content: string;
}

export function buildMessageTransfer(sender: number, { id, recipient, content }: Message): Transfer {
  return { id, debit_account: `F${sender}-0`, credit_account: `F${recipient}-0`, currency: 'XXX', amount: '0', reference: content, kind: 'message' };
}

export function signMessages(network: Network, secretKey: Uint8Array, signer: Signer, messages: readonly Message[]): Uint8Array {
  return signExtended(network, secretKey, signer, messages.map((message) => buildMessageTransfer(signer.firm, message)), {});
}
