// The changes that governance and firms make to the network during a run of the pending workload.
import { utf8ToBytes } from '@noble/hashes/utils.js';
import { computeDigest } from '../src/digest.js';
import { administrationCodec, proposalCodec } from '../test/member-structures.js';
import type { Cluster } from './cluster.js';
import { encodeApprovedProposal } from './governance.js';
import { getTimeMs, type ResponseBody } from './history.js';
import { signOperation, submitOperation, type OperationFields } from './operations.js';
import type { Random } from './random.js';
import type { Recorder } from './recorder.js';

const EXPIRY_MS = 600_000;
export const PENDING_PROTOCOL_VERSION = 5;

export class TransitionClient {
  #sequence = 0;

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    private readonly random: Random,
    private readonly signal: AbortSignal,
  ) {}

  async enableInstantPayments(firm: number): Promise<void> {
    const actions = [{ type: 'set_instant_payments', answers_instant_payments: true }];
    await this.#settleOperation({ firm, kind: 'administration', payload: administrationCodec.encode(administrationCodec.parse({ actions }, 'operation')) });
  }

  /** Returns once every validator and observer has shown PENDING_PROTOCOL_VERSION. */
  async activateVersion(): Promise<void> {
    const sentence = `Activate protocol version ${PENDING_PROTOCOL_VERSION}, supported by release 0.5.0.`;
    const description = `${sentence} Check: ${computeDigest(this.cluster.network.genesisHash, 'activate-version', utf8ToBytes(sentence))}`;
    await this.#applyProposal(description, [], (status) => status.protocol_version === PENDING_PROTOCOL_VERSION);
  }

  /** Returns once every validator and observer has shown `intervalMs`. */
  async setRoundInterval(intervalMs: number): Promise<void> {
    await this.#applyProposal('promise check', [{ type: 'set_round_interval', round_interval_ms: intervalMs }], (status) => status.round_interval_ms === intervalMs);
  }

  async #applyProposal(description: string, actions: object[], isApplied: (status: ResponseBody) => boolean): Promise<void> {
    const { cluster } = this;
    const fields = { sequence: this.#sequence++, expiry_ms: Math.floor(getTimeMs()) + EXPIRY_MS, description, actions };
    const proposal = proposalCodec.encode(proposalCodec.parse(fields, 'proposal'));
    await this.#settleOperation({ firm: 0, kind: 'governance', payload: encodeApprovedProposal(cluster, proposal, cluster.validators.map(({ firm }) => ({ firm, signedProposal: proposal }))) });
    // Two epochs of slow rounds and faults can exceed the timeout of waitForResponse.
    for (const node of [...cluster.validators, ...cluster.observers]) {
      while (!this.signal.aborted && !isApplied((await this.recorder.waitForLedgerTime([node], getTimeMs() - 10_000)).body)) await this.recorder.waitForLedgerTime([node], getTimeMs());
    }
  }

  async #settleOperation(operation: Omit<OperationFields, 'id' | 'expiryMs'>): Promise<void> {
    const fields = { ...operation, id: this.random.drawUuid(), expiryMs: Math.floor(getTimeMs()) + EXPIRY_MS };
    const request = { kind: 'operation', firm: fields.firm, id: fields.id, encoded: signOperation(this.cluster, fields) } as const;
    const status = await submitOperation(this.cluster, this.recorder, this.random, request, this.signal);
    if (status !== 'settled') throw new Error(`the status of ${fields.kind} operation ${fields.id} is ${status}, expected settled`);
  }
}
