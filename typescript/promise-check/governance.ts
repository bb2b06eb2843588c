import { setTimeout as sleep } from 'node:timers/promises';
import { ed25519 } from '@noble/curves/ed25519.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { u16 } from '../src/codec.js';
import { computeDigest } from '../src/digest.js';
import { proposalCodec } from '../test/member-structures.js';
import type { Cluster, Validator } from './cluster.js';
import { FLOODING_FIRM, getTimeMs, INITIAL_BALANCE, type Operation, type Proposal } from './history.js';
import { signOperation, submitOperation } from './operations.js';
import { Random } from './random.js';
import { POLL_INTERVAL_MS, PROGRESS_TIMEOUT_MS, type Recorder } from './recorder.js';
import { ACTIVE_ACCOUNTS_PER_FIRM } from './workload.js';

const EXPIRY_MS = 6_000;
const PROPOSAL_LIFETIME_MS = 600_000;
/** Changes this small move no set of validators across a third of stake, so each fault keeps its scope. */
const MAX_STAKE_INCREASE = 100;
/** The data plane can carry a flood, so only an allowance makes its refusal certain. A flood costs about five times this burst. */
const FLOODING_FIRM_ALLOWANCE = { transfers_per_s: 500, burst: 5_000 };

/** `signedProposal` and `role` make the approval invalid. */
interface Approval {
  firm: number;
  signedProposal?: Proposal;
  role?: 'payment';
}

function encodeProposal({ sequence, expiryMs, account, amount, validator, stake }: Proposal): Uint8Array {
  const actions = [
    { type: 'fund', account, currency: 'USD', amount },
    { type: 'set_stake', validator, stake },
    { type: 'set_allowance', firm: FLOODING_FIRM, allowance: FLOODING_FIRM_ALLOWANCE },
  ];
  return proposalCodec.encode(proposalCodec.parse({ sequence, expiry_ms: expiryMs, description: 'promise check', actions }, 'proposal'));
}

/** Returns the payload of a governance operation. */
export function encodeApprovedProposal(cluster: Cluster, proposal: Uint8Array, approvals: { firm: number; signedProposal: Uint8Array; role?: 'payment' }[]): Uint8Array {
  return Buffer.concat([proposal, u16.encode(approvals.length), ...approvals.flatMap(({ firm, signedProposal, role }) => {
    const secretKey = cluster.readKey(firm, role ?? 'administration');
    return [u16.encode(firm), ed25519.getPublicKey(secretKey), ed25519.sign(hexToBytes(computeDigest(cluster.network.genesisHash, 'governance', signedProposal)), secretKey)];
  })]);
}

/** Submits proposals that fund an account, change a stake and set an allowance: with and without a quorum, concurrently, and again after they applied. */
export class GovernanceClient {
  readonly operations: Operation[] = [];
  readonly #random: Random;
  readonly #settledProposals: Proposal[] = [];

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/governance`);
  }

  async submitProposals(signal: AbortSignal): Promise<void> {
    const everyone = this.cluster.validators.map(({ firm }) => ({ firm }));
    while (!signal.aborted) {
      const [proposal, rival] = [this.#drawProposal(), this.#drawProposal()];
      const { belowQuorum, others } = this.#drawApprovers();
      const quorum = [...belowQuorum, this.#random.drawElement(others)];
      const submitAll = (attempts: [Proposal, Approval[]][]): Promise<unknown> => Promise.all(attempts.map((attempt) => this.#submitUntilFinal(...attempt, signal)));
      // These precede the valid ones, whose settlement would turn each result into wrong_sequence.
      await submitAll([
        [proposal, belowQuorum],
        [proposal, [...belowQuorum, ...belowQuorum]],
        [proposal, [...belowQuorum, ...others.map(({ firm }) => ({ firm, signedProposal: rival }))]],
        [proposal, [...belowQuorum, ...others.map(({ firm }) => ({ firm, role: 'payment' as const }))]],
        [{ ...proposal, expiryMs: proposal.expiryMs - PROPOSAL_LIFETIME_MS - EXPIRY_MS }, everyone],
        ...this.#settledProposals.slice(-1).flatMap((settled): [Proposal, Approval[]][] => [
          [settled, everyone],
          [{ ...settled, sequence: proposal.sequence }, everyone.map(({ firm }) => ({ firm, signedProposal: settled }))],
        ]),
      ]);
      await submitAll([[proposal, quorum], [proposal, quorum], [rival, quorum]]);
    }
  }

  /** Returns once FLOODING_FIRM has its allowance. */
  async waitForSettledProposal(): Promise<void> {
    for (const deadline = getTimeMs() + PROGRESS_TIMEOUT_MS; this.#settledProposals.length === 0; await sleep(POLL_INTERVAL_MS)) {
      if (getTimeMs() > deadline) throw new Error(`no proposal settled in ${PROGRESS_TIMEOUT_MS} ms`);
    }
  }

  #drawValidator(): Validator {
    return this.#random.drawElement(this.cluster.validators);
  }

  #drawProposal(): Proposal {
    const { index: validator } = this.#drawValidator();
    return {
      sequence: this.#settledProposals.length,
      expiryMs: Math.floor(getTimeMs()) + PROPOSAL_LIFETIME_MS,
      account: `F${this.#drawValidator().firm}-${this.#random.drawInteger(ACTIVE_ACCOUNTS_PER_FIRM)}`,
      amount: String(1 + this.#random.drawInteger(Number(INITIAL_BALANCE))),
      validator,
      stake: this.cluster.network.genesisValidators.getValidator(validator).stake + 1 + this.#random.drawInteger(MAX_STAKE_INCREASE),
    };
  }

  /** `belowQuorum` has at most two thirds of stake, and more than that with any one of `others`. */
  #drawApprovers(): { belowQuorum: Approval[]; others: Approval[] } {
    const belowQuorum: Approval[] = [];
    const others: Approval[] = [];
    let approvedShare = 0;
    for (const { firm, stakeShare } of this.#random.drawPermutation(this.cluster.validators)) {
      const isBelowQuorum = approvedShare + stakeShare <= 2 / 3;
      (isBelowQuorum ? belowQuorum : others).push({ firm });
      if (isBelowQuorum) approvedShare += stakeShare;
    }
    return { belowQuorum, others };
  }

  /** Signs a new operation of a random firm, and sends its bytes to random validators until the outcome is final. */
  async #submitUntilFinal(proposal: Proposal, unsortedApprovals: Approval[], signal: AbortSignal): Promise<void> {
    const approvals = unsortedApprovals.toSorted((a, b) => a.firm - b.firm);
    const firm = this.#random.drawElement(this.cluster.listNonFloodingFirms());
    const fields = { firm, id: this.#random.drawUuid(), expiryMs: Math.floor(getTimeMs()) + EXPIRY_MS };
    const payload = encodeApprovedProposal(this.cluster, encodeProposal(proposal), approvals.map((approval) => ({ ...approval, signedProposal: encodeProposal(approval.signedProposal ?? proposal) })));
    const request = { kind: 'operation', firm, id: fields.id, encoded: signOperation(this.cluster, { ...fields, kind: 'governance', payload }) } as const;
    this.operations.push({ ...fields, proposal, approvals: approvals.map((approval) => ({ firm: approval.firm, isValid: !approval.signedProposal && !approval.role })) });
    if ((await submitOperation(this.cluster, this.recorder, this.#random, request, signal)) === 'settled') this.#settledProposals.push(proposal);
  }
}
