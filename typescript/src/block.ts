// The rules that chains and receipts share. Comments such as C1 and H9 are the specification's rule numbers.
import { listBitmapIds, u8, u32, u64 } from './codec.js';
import { computeDigest, ZERO_HASH } from './digest.js';
import { checkRule } from './errors.js';
import { computeEpoch, sumStake, type Network, type ValidatorSet } from './network.js';
import { getRules } from './rules.js';
import { decodeBlsKey, verifyBls, verifyEd25519 } from './signatures.js';
import { computeRoundSeed, getCommitteeRole, getCommitteeThreshold, PROPOSER_ROLE, verifySeats } from './sortition.js';
import { headerCodec, type Certificate, type CertifiedBlock, type Header } from './structures.js';

export function hashHeader(network: Network, header: Header): string {
  return computeDigest(network.genesisHash, 'header', headerCodec.encode(header));
}

export function computeSeedMessage(network: Network, epoch: number, accumulator: string): string {
  return computeDigest(network.genesisHash, 'seed-message', u64.encode(epoch), accumulator);
}

export function computeVoteDigest(network: Network, { header, certificate: { committee } }: CertifiedBlock): string {
  const payload = [u64.encode(header.height), u32.encode(committee.period), u8.encode(committee.step), header.parent, hashHeader(network, header)];
  return computeDigest(network.genesisHash, 'committee-vote', ...payload);
}

/** A header with the part of its certificate that makes it final. */
type CommittedBlock = { header: Header; certificate: Pick<Certificate, 'commit_period' | 'commit'> };

export function computeCommitDigest(network: Network, { header, certificate }: CommittedBlock): string {
  const payload = [u64.encode(header.height), u32.encode(certificate.commit_period), hashHeader(network, header)];
  return computeDigest(network.genesisHash, 'commit', ...payload);
}

/** The fields of the previous epoch's last header from which a seed follows. */
export type SeedInputs = Pick<Header, 'seed_accumulator' | 'seed_signature'>;

export const GENESIS_SEED_INPUTS: SeedInputs = { seed_accumulator: ZERO_HASH, seed_signature: '00'.repeat(48) };

export function computeFallbackSeed(network: Network, header: Header, previous: SeedInputs): string {
  const payload = [u64.encode(computeEpoch(network, header.height)), previous.seed_signature];
  if (getRules(header).fallbackSeedCoversAccumulator) payload.push(previous.seed_accumulator);
  return '00'.repeat(16) + computeDigest(network.genesisHash, 'fallback-seed', ...payload);
}

/** H8 and R6. `previousValidators` and `previous` are those of the previous epoch's last block. */
export function verifySeed(network: Network, header: Header, previousValidators: ValidatorSet, previous: SeedInputs): void {
  const epoch = computeEpoch(network, header.height);
  if (getRules(header).allowsFallbackSeed && header.seed_signature === computeFallbackSeed(network, header, previous)) return;
  const isValid = verifyBls([decodeBlsKey(previousValidators.beaconKey)], computeSeedMessage(network, epoch, previous.seed_accumulator), header.seed_signature);
  checkRule(isValid, 'invalid_seed', `seed_signature is not the beacon's signature for epoch ${epoch}`);
}

/** H9. Returns the proposer's sortition result. */
export function verifyProposer(network: Network, validators: ValidatorSet, header: Header): string {
  const draw = { roundSeed: computeRoundSeed(network, header), period: header.period, step: 0, role: PROPOSER_ROLE };
  return verifySeats(network, validators, header.proposer, draw, header.proposer_proof).result;
}

/** C1 to C11. */
export function verifyCertificate(network: Network, validators: ValidatorSet, block: CertifiedBlock): void {
  const { header, certificate } = block;
  checkRule(certificate.commit_period >= header.period, 'invalid_period', `commit_period ${certificate.commit_period} is below period ${header.period}`);
  if (getRules(header).boundsCommitteePeriod) {
    const { period } = certificate.committee;
    checkRule(period <= certificate.commit_period, 'invalid_period', `committee.period ${period} is above commit_period ${certificate.commit_period}`);
  }
  verifyCommitteeQuorum(network, validators, block);
  verifyStakeQuorum(network, validators, block);
}

function verifyCommitteeQuorum(network: Network, validators: ValidatorSet, block: CertifiedBlock): void {
  const { period, step, votes } = block.certificate.committee;
  checkRule(step <= 3, 'invalid_step', `committee.step ${step} exceeds 3`);
  checkRule(period >= block.header.period, 'invalid_period', `committee.period ${period} is below period ${block.header.period}`);

  let previousId = -1;
  for (const { validator } of votes) {
    checkRule(validator > previousId, 'duplicate_signer', `the vote of validator ${validator} follows that of validator ${previousId}`);
    previousId = validator;
  }

  const draw = { roundSeed: computeRoundSeed(network, block.header), period, step, role: getCommitteeRole(block.header, period, step) };
  const seatCount = votes.reduce((sum, vote) => sum + verifySeats(network, validators, vote.validator, draw, vote.proof).seatCount, 0);
  const threshold = getCommitteeThreshold(network, draw.role);
  checkRule(seatCount >= threshold, 'committee_below_threshold', `the votes have ${seatCount} seats, expected at least ${threshold}`);

  const digest = computeVoteDigest(network, block);
  for (const { validator, signature } of votes) {
    const isValid = verifyEd25519(validators.getValidator(validator).keys.signing_key, digest, signature);
    checkRule(isValid, 'invalid_vote_signature', `the vote signature of validator ${validator} is invalid`);
  }
}

export function verifyStakeQuorum(network: Network, validators: ValidatorSet, block: CommittedBlock): void {
  const { signers, signature } = block.certificate.commit;
  const signerIds = listBitmapIds(signers);
  const stake = sumStake(signerIds.map((id) => validators.getValidator(id)));
  const { totalStake } = validators;
  checkRule(3n * stake > 2n * totalStake, 'insufficient_stake', `the signers have stake ${stake} of ${totalStake}, expected over two thirds`);
  const isValid = verifyBls(signerIds.map((id) => validators.getBlsKey(id)), computeCommitDigest(network, block), signature);
  checkRule(isValid, 'invalid_aggregate_signature', `commit.signature is invalid for the ${signerIds.length} signers`);
}
