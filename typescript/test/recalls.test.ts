import assert from 'node:assert/strict';
import { test } from 'node:test';
import { x25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { openReference, sealReference } from '../src/envelope.js';
import { buildMessageTransfer } from '../src/messages.js';
import { decodeRecallContent, encodeRecallContent } from '../src/recalls.js';
import { getElement, network, vectors } from './fixtures.js';

test('recall_contents', () => {
  for (const { content, encoded } of vectors.recall_contents) {
    assert.equal(bytesToHex(encodeRecallContent(content)), encoded);
    assert.deepEqual(decodeRecallContent(Buffer.from(hexToBytes(encoded))), { reason: '', text: '', document: '', ...content });
  }
});

test('a content with another type, a missing byte or an extra one is refused', () => {
  const { encoded } = getElement(vectors.recall_contents, 0);
  for (const altered of [`01${encoded.slice(2)}`, `0304${encoded.slice(4)}`, encoded.slice(0, -2), `${encoded}00`, '']) assert.throws(() => decodeRecallContent(Buffer.from(altered, 'hex')), Error, altered);
});

test('an envelope opens for both firms, and not for a third or in another message', async () => {
  const [sender, recipient, third] = [1, 2, 3].map((seed) => new Uint8Array(32).fill(seed)) as [Uint8Array, Uint8Array, Uint8Array];
  const empty = buildMessageTransfer(0, { id: getElement(vectors.recall_contents, 0).content.original_id, recipient: 1, content: '' });
  const transfer = { ...empty, reference: await sealReference(network, empty, [bytesToHex(x25519.getPublicKey(sender)), bytesToHex(x25519.getPublicKey(recipient))], Buffer.from('text')) };
  for (const key of [sender, recipient]) assert.equal((await openReference(network, transfer, [third, key])).toString(), 'text');
  await assert.rejects(openReference(network, transfer, [third]), /none of the keys/);
  await assert.rejects(openReference(network, { ...transfer, debit_account: 'F2-0' }, [recipient]), /authenticate/);
});
