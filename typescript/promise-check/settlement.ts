import { setTimeout as sleep } from 'node:timers/promises';
import { defineList } from '../src/codec.js';
import { computeDigest } from '../src/digest.js';
import { approveGroup, signGroup, signReturn, type Transfer } from '../src/index.js';
import { plainTransferCodec, provenEntryParser } from '../src/structures.js';
import type { Cluster } from './cluster.js';
import { getFirm, getTimeMs, INITIAL_BALANCE, type Submission } from './history.js';
import { Random } from './random.js';
import type { Recorder } from './recorder.js';
import { ACTIVE_ACCOUNTS_PER_FIRM, type Workload } from './workload.js';

const EXPIRY_MS = 6_000;
const INTERVAL_MS = 100;
const CONCURRENT_LOOPS = 4;
const REFERENCE = Buffer.from('settlement').toString('base64');
const MAX_LEGS = 64;
const ORIGINAL_AMOUNT = 1_000;
/** Any two fit the original, and all three exceed it. */
const RETURN_AMOUNTS = ['400', '500', '300'];

/** Submits atomic groups, and concurrent returns that together exceed their original. */
export class SettlementClient {
  readonly #random: Random;

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    private readonly workload: Workload,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/settlement`);
  }

  async submitTransactions(signal: AbortSignal): Promise<void> {
    const repeatAction = async (action: () => Promise<unknown>): Promise<void> => {
      while (!signal.aborted) await Promise.all([action(), sleep(INTERVAL_MS)]);
    };
    await Promise.all(Array.from({ length: CONCURRENT_LOOPS }, () => [repeatAction(() => this.#submitGroup()), repeatAction(() => this.#submitReturns())]).flat());
  }

  #drawTransfer(amount: number): Transfer {
    const [debit = '', credit = ''] = this.#random.drawPermutation(this.cluster.listNonFloodingFirms()).map((firm) => `F${firm}-${this.#random.drawInteger(ACTIVE_ACCOUNTS_PER_FIRM)}`);
    return { id: this.#random.drawUuid(), debit_account: debit, credit_account: credit, currency: 'USD', amount: String(amount), reference: REFERENCE };
  }

  #submitBytes(firm: number, expiryMs: number, transfers: Transfer[], bytes: Uint8Array): Promise<void> {
    const submission: Submission = { kind: 'submit', firm, expiryMs, transfers, isAuthorized: true, encoded: Buffer.from(bytes).toString('base64') };
    return this.workload.submitUntilFinal(submission);
  }

  /** Some legs exceed their balance. Two firms submit each group, and in one of four a plain transfer competes for the ID of a leg. */
  async #submitGroup(): Promise<void> {
    const { network } = this.cluster;
    const random = this.#random;
    const legs = Array.from({ length: 2 + random.drawInteger(3) }, () => this.#drawTransfer(1 + random.drawInteger(random.drawElement([1_000, 2 * Number(INITIAL_BALANCE)]))));
    const expiryMs = Math.floor(getTimeMs()) + EXPIRY_MS;
    const firms = [...new Set(legs.map((leg) => getFirm(leg.debit_account)))];
    const approvals = firms.map((firm) => approveGroup(network, this.cluster.readKey(firm, 'payment'), { firm, expiryMs, legs }));
    const hash = computeDigest(network.genesisHash, 'group', defineList(plainTransferCodec, MAX_LEGS).encode(legs));
    const transfers = legs.map((leg, index): Transfer => ({ ...leg, kind: 'leg', group: { hash, leg_index: index, leg_count: legs.length } }));
    const requests = firms.slice(0, 2).map((firm) => this.#submitBytes(firm, expiryMs, transfers, signGroup(network, this.cluster.readKey(firm, 'payment'), { firm, expiryMs, legs }, approvals)));
    if (random.drawInteger(4) === 0) {
      const leg = random.drawElement(legs);
      requests.push(this.workload.submitUntilFinal(this.workload.signTransfers(getFirm(leg.debit_account), [leg])));
    }
    await Promise.all(requests);
  }

  async #submitReturns(): Promise<void> {
    const transfer = this.#drawTransfer(ORIGINAL_AMOUNT);
    const [payer, firm] = [getFirm(transfer.debit_account), getFirm(transfer.credit_account)];
    await this.workload.submitUntilFinal(this.workload.signTransfers(payer, [transfer]));
    const { body } = await this.recorder.sendRequest(this.#random.drawElement(this.cluster.validators), { kind: 'proof', firm: payer, id: transfer.id }, this.recorder.maxHeight);
    if (body.entry?.result !== 'settled') return;
    const original = provenEntryParser.parse(body, 'proof');
    const expiryMs = Math.floor(getTimeMs()) + EXPIRY_MS;
    await Promise.all(
      RETURN_AMOUNTS.map((amount) => {
        const fields = { id: this.#random.drawUuid(), amount, reference: REFERENCE };
        const bytes = signReturn(this.cluster.network, this.cluster.readKey(firm, 'payment'), { firm, expiryMs, original, ...fields });
        const accounts = { debit_account: transfer.credit_account, credit_account: transfer.debit_account };
        return this.#submitBytes(firm, expiryMs, [{ ...fields, ...accounts, currency: 'USD', kind: 'return', return_of: transfer.id }], bytes);
      }),
    );
  }
}
