import { setTimeout as sleep } from 'node:timers/promises';
import { ed25519 } from '@noble/curves/ed25519.js';
import { signTransaction } from '../src/index.js';
import type { Cluster } from './cluster.js';
import { getTimeMs, type KeyRotation, type OperationRecord, type Submission } from './history.js';
import { encodeKeyChange, signOperation, submitOperation, type KeyAction } from './operations.js';
import { Random } from './random.js';
import type { Recorder } from './recorder.js';

const REFERENCE = Buffer.from('temporary key').toString('base64');
const EXPIRY_MS = 6_000;
const TRANSFER_INTERVAL_MS = 50;
const TRANSFERS_BEFORE_REVOCATION = 4;
const TRANSFERS_AFTER_REVOCATION = 4;

/** Adds a payment key to a firm and revokes it, while transfers that it signs arrive at random validators. */
export class KeyRotator {
  readonly rotations: KeyRotation[] = [];
  readonly #random: Random;

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/keys`);
  }

  async rotateKeys(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const firm = this.#random.drawElement(this.cluster.listNonFloodingFirms());
      const secretKey = ed25519.utils.randomSecretKey();
      const rotation: KeyRotation = { operations: [], submissions: [] };
      this.rotations.push(rotation);
      const changeKey = (action: KeyAction): Promise<string | undefined> => {
        const operation: OperationRecord = { firm, id: this.#random.drawUuid(), expiryMs: Math.floor(getTimeMs()) + EXPIRY_MS };
        rotation.operations.push(operation);
        const payload = encodeKeyChange(this.cluster, firm, action, 'payment', secretKey);
        const encoded = signOperation(this.cluster, { ...operation, kind: 'administration', payload });
        return submitOperation(this.cluster, this.recorder, this.#random, { kind: 'operation', firm, id: operation.id, encoded }, signal);
      };
      const requests: Promise<unknown>[] = [];
      const sendTransfer = (): Promise<void> => {
        const submission = this.#signTransfer(firm, secretKey);
        rotation.submissions.push(submission);
        requests.push(this.recorder.sendRequest(this.#random.drawElement(this.cluster.validators), submission));
        return sleep(TRANSFER_INTERVAL_MS);
      };

      if ((await changeKey('add')) !== 'settled') continue;
      for (let count = 0; count < TRANSFERS_BEFORE_REVOCATION; count++) await sendTransfer();
      let isRevocationOpen = true;
      requests.push(changeKey('revoke').then(() => (isRevocationOpen = false)));
      while (isRevocationOpen) await sendTransfer();
      for (let count = 0; count < TRANSFERS_AFTER_REVOCATION; count++) await sendTransfer();
      await Promise.all(requests);
    }
  }

  #signTransfer(firm: number, secretKey: Uint8Array): Submission {
    const transfers = [{ id: this.#random.drawUuid(), debit_account: `F${firm}-0`, credit_account: `F${firm}-1`, currency: 'USD', amount: '1', reference: REFERENCE }];
    const expiryMs = Math.floor(getTimeMs()) + EXPIRY_MS;
    const encoded = Buffer.from(signTransaction(this.cluster.network, secretKey, { firm, expiryMs, transfers })).toString('base64');
    return { kind: 'submit', firm, expiryMs, transfers, isAuthorized: true, hasTemporaryKey: true, encoded, waitMs: 0 };
  }
}
