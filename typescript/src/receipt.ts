import { hashHeader, verifyCertificate, verifyProposer, verifyStakeQuorum } from './block.js';
import { createGenesisHead, type ChainHead, type TrustedHeader } from './chain.js';
import { checkFormat } from './codec.js';
import { computeDigest } from './digest.js';
import { checkRule, verifyAtHeight } from './errors.js';
import { verifyHandoffs } from './handoffs.js';
import { computeEpoch, ValidatorSet, type Network } from './network.js';
import { getRules, getVersion } from './rules.js';
import { receiptParser, resultCodec, type CertifiedBlock, type Entry, type Header, type Receipt, type Snapshot, type SnapshotChange } from './structures.js';
import { hashTransfer, obeysTransferLimits } from './transaction.js';

/** Returns the Merkle root that `path` leads to, or undefined if `path` does not fit `index` and `count`. */
export function computePathRoot(network: Network, leaf: string, index: number, count: number, path: readonly string[]): string | undefined {
  if (index >= count) return undefined;
  let node = leaf;
  let siblingCount = 0;
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    const isLeft = index % 2 === 0;
    if (isLeft && index + 1 === count) continue;
    const sibling = path[siblingCount++];
    if (sibling === undefined) return undefined;
    node = computeDigest(network.genesisHash, 'node', ...(isLeft ? [node, sibling] : [sibling, node]));
  }
  return siblingCount === path.length ? node : undefined;
}

/**
 * Verifies the JSON value of a receipt, and returns the entry that it proves. Throws VerificationError.
 * The caller compares the entry's transfer with the expected one. Money moved only if its result is `settled`.
 *
 * `trust` is a recent head from verifyChain: keys that were retired before it cannot sign the receipt. The code
 * `history_proof_needed` is then no verdict: set the receipt's `history_proof` from Client.getHistoryProof, and repeat.
 *
 * Genesis cannot show that keys were retired. So without a head, a receipt that passes every check gets the code
 * `checkpoint_needed`, unless `trust` is 'trust_retired_keys'.
 */
export function verifyReceipt(network: Network, json: unknown, trust?: ChainHead | 'trust_retired_keys'): Entry {
  const trustedHead = typeof trust === 'object' ? trust : createGenesisHead(network);
  const receipt = receiptParser.parse(json, 'receipt');
  const otherList = receipt.format_version === 1 ? 'snapshot_changes' : 'handoffs';
  checkFormat(receipt[otherList].length === 0, `receipt.${otherList}`, `empty in format_version ${receipt.format_version}`);
  checkRule(receipt.genesis_hash === network.genesisHash, 'wrong_network', `genesis_hash is ${receipt.genesis_hash}, expected ${network.genesisHash}`);
  const { header } = receipt.block;
  if (trustedHead.header.height > 0 && header.height <= trustedHead.header.height) verifyEarlierBlock(network, receipt, trustedHead);
  else verifyLaterBlock(network, receipt, trustedHead);
  verifyAtHeight(header.height, () => verifyEntry(network, header, receipt.entry));
  checkRule(trustedHead.header.height > 0 || trust === 'trust_retired_keys', 'checkpoint_needed', "retired keys could have signed the receipt; pass a head from verifyChain, or 'trust_retired_keys'");
  return receipt.entry;
}

function verifyLaterBlock(network: Network, receipt: Receipt, trustedHead: ChainHead): void {
  if (receipt.format_version === 2) {
    verifyChanges(network, receipt, trustedHead);
    return;
  }
  verifyHandoffs(network, receipt);
  if (trustedHead.header.height === 0) return;
  const { header } = receipt.handoffs[computeEpoch(network, trustedHead.header.height)] ?? receipt.block;
  verifyAtHeight(header.height, () => verifySuccessor(network, trustedHead, trustedHead.header, header));
}

/** T1 to T5. */
function verifyEarlierBlock(network: Network, receipt: Receipt, trustedHead: ChainHead): void {
  const { block, history_proof: proof } = receipt;
  const { header } = block;
  const trusted = trustedHead.header;
  verifyAtHeight(header.height, () => {
    checkRule(header.height >= 1, 'wrong_height', 'heights count from 1');
    const end = trustedHead.snapshotEnds.find(({ height }) => height >= header.height) ?? trusted;
    checkRule(header.snapshot_hash === end.snapshot_hash, 'wrong_snapshot', `snapshot_hash is ${header.snapshot_hash}, expected ${end.snapshot_hash}`);
    checkRule(header.timestamp_ms <= end.timestamp_ms, 'invalid_timestamp', `timestamp_ms ${header.timestamp_ms} is after that of block ${end.height}`);
    const { commitsHistory } = getRules(trusted);
    const blockHash = hashHeader(network, header);
    if (header.height === trusted.height) {
      checkRule(blockHash === trustedHead.blockHash, 'invalid_history_proof', `the block has hash ${blockHash}, expected ${trustedHead.blockHash}`);
    } else if (commitsHistory && proof?.checkpoint_height === trusted.height) {
      const root = computePathRoot(network, blockHash, header.height - 1, trusted.height - 1, proof.path);
      checkRule(root !== undefined && root === trusted.history_root, 'invalid_history_proof', `history_proof.path does not lead to the history_root of block ${trusted.height}`);
    } else if (header.snapshot_hash === trustedHead.validators.hash) {
      verifyCertifiedBlock(network, trustedHead.validators, block);
    } else {
      checkRule(!commitsHistory, 'history_proof_needed', `the snapshot has changed between this block and block ${trusted.height}`);
      verifyLaterBlock(network, receipt, createGenesisHead(network));
    }
  });
}

function verifyCertifiedBlock(network: Network, validators: ValidatorSet, block: CertifiedBlock): void {
  verifyProposer(network, validators, block.header);
  verifyCertificate(network, validators, block);
}

/** S1 to S6. */
function verifyChanges(network: Network, { snapshot_changes: changes, block }: Receipt, trustedHead: ChainHead): void {
  let { validators, header: earlier } = trustedHead;
  const verifyHeader = (header: Header): void => {
    verifySuccessor(network, trustedHead, earlier, header);
    checkRule(header.snapshot_hash === validators.hash, 'wrong_snapshot', `snapshot_hash is ${header.snapshot_hash}, expected ${validators.hash}`);
  };
  const firstEpoch = computeEpoch(network, earlier.height);
  for (const change of changes) {
    const { header } = change;
    if (earlier === trustedHead.header && computeEpoch(network, header.height) < firstEpoch) continue;
    verifyAtHeight(header.height, () => {
      checkRule(header.height > 0 && header.height % network.parameters.epoch_rounds === 0, 'wrong_height', 'a snapshot change must have the last height of an epoch');
      verifyHeader(header);
      verifyStakeQuorum(network, validators, { header, certificate: change });
      validators = new ValidatorSet(network.genesisHash, applyChange(validators.snapshot, change), validators);
      checkRule(validators.hash === header.next_snapshot_hash, 'wrong_snapshot', `the changed snapshot has hash ${validators.hash}, expected ${header.next_snapshot_hash}`);
    });
    earlier = header;
  }
  verifyAtHeight(block.header.height, () => {
    verifyHeader(block.header);
    verifyCertifiedBlock(network, validators, block);
  });
}

/** S2. */
function verifySuccessor(network: Network, trustedHead: ChainHead, earlier: TrustedHeader, header: Header): void {
  const isTrustedHead = earlier === trustedHead.header && hashHeader(network, header) === trustedHead.blockHash;
  checkRule(header.height > earlier.height || isTrustedHead, 'wrong_height', `the header has height ${header.height}, expected above ${earlier.height}`);
  checkRule(getVersion(header) >= getVersion(earlier), 'wrong_version', `version ${getVersion(header)} follows version ${getVersion(earlier)}`);
  const isSameEpoch = computeEpoch(network, header.height) === computeEpoch(network, earlier.height);
  const isAnnounced = isSameEpoch
    ? header.snapshot_hash === earlier.snapshot_hash && header.next_snapshot_hash === earlier.next_snapshot_hash
    : header.snapshot_hash === earlier.next_snapshot_hash;
  checkRule(isAnnounced, 'wrong_snapshot', `the snapshot hashes do not follow from those of block ${earlier.height}`);
}

function applyChange(before: Snapshot, change: SnapshotChange): Snapshot {
  const validators = new Map(before.validators.map((validator) => [validator.id, validator]));
  for (const id of change.removed) validators.delete(id);
  for (const validator of change.validators) validators.set(validator.id, validator);
  return { validators: [...validators.values()].sort((left, right) => left.id - right.id), beacon: change.beacon ?? before.beacon };
}

function verifyEntry(network: Network, header: Header, entry: Entry): void {
  const { position, transfer } = entry;
  checkRule(position.height === header.height, 'invalid_entry_proof', `entry.position.height is ${position.height}`);
  checkRule(obeysTransferLimits(transfer), 'invalid_entry_proof', 'entry.transfer is not a positive amount between two different accounts, with the fields of its kind');
  const leaf = computeDigest(network.genesisHash, 'entry', entry.salt, hashTransfer(network, entry.firm, transfer), resultCodec.encode(entry.result));
  const root = computePathRoot(network, leaf, position.index, header.entry_count, entry.path);
  checkRule(root === header.entries_root, 'invalid_entry_proof', `entry.path does not lead from the entry at index ${position.index} to entries_root`);
}
