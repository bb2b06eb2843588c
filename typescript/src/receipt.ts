import { GENESIS_SEED_INPUTS, verifyCertificate, verifyProposer, verifySeed } from './block.js';
import { computeDigest } from './digest.js';
import { checkRule, verifyAtHeight } from './errors.js';
import { computeEpoch, selectValidatorSet, type Network } from './network.js';
import { verifyVersionOrder } from './rules.js';
import { receiptParser, resultCodec, type Entry, type Header, type Receipt } from './structures.js';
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
 * Verifies the JSON value of a receipt by rules R1 to R10, and returns the entry that it proves. Throws VerificationError.
 * The caller compares the entry's transfer with the expected one. Money moved only if its result is `settled`.
 */
export function verifyReceipt(network: Network, json: unknown): Entry {
  const receipt = receiptParser.parse(json, 'receipt');
  checkRule(receipt.genesis_hash === network.genesisHash, 'wrong_network', `genesis_hash is ${receipt.genesis_hash}, expected ${network.genesisHash}`);
  verifyHandoffHeights(network, receipt);
  verifyBlocks(network, receipt);
  verifyAtHeight(receipt.block.header.height, () => verifyEntry(network, receipt.block.header, receipt.entry));
  return receipt.entry;
}

function verifyHandoffHeights(network: Network, { handoffs, block }: Receipt): void {
  const blockEpoch = computeEpoch(network, block.header.height);
  checkRule(handoffs.length === blockEpoch, 'wrong_height', `the receipt has ${handoffs.length} handoffs, expected ${blockEpoch}`);
  for (const [epoch, { header }] of handoffs.entries()) {
    const lastHeight = (epoch + 1) * network.parameters.epoch_rounds;
    checkRule(header.height === lastHeight, 'wrong_height', `handoffs[${epoch}] has height ${header.height}, expected ${lastHeight}`);
  }
}

function verifyBlocks(network: Network, receipt: Receipt): void {
  let lastValidators = network.genesisValidators;
  const epochs = receipt.handoffs.map((handoff) => {
    const validators = lastValidators;
    const { header, next_snapshot: nextSnapshot } = handoff;
    lastValidators = verifyAtHeight(header.height, () => selectValidatorSet(network, validators, nextSnapshot, header.next_snapshot_hash));
    return { block: { header, certificate: handoff.certificate }, validators };
  });
  epochs.push({ block: receipt.block, validators: lastValidators });

  for (const [epoch, { header: earlier }] of receipt.handoffs.entries()) {
    const { header } = receipt.handoffs[epoch + 1] ?? receipt.block;
    verifyAtHeight(header.height, () => verifyVersionOrder(earlier, header, true));
  }

  let previous = { validators: network.genesisValidators, header: GENESIS_SEED_INPUTS };
  for (const { block, validators } of epochs) {
    const { header } = block;
    verifyAtHeight(header.height, () => {
      checkRule(header.snapshot_hash === validators.hash, 'wrong_snapshot', `snapshot_hash is ${header.snapshot_hash}, expected ${validators.hash}`);
      verifySeed(network, header, previous.validators, previous.header);
      verifyProposer(network, validators, header);
      checkRule(header.height >= 1, 'wrong_height', 'heights count from 1');
      verifyCertificate(network, validators, block);
    });
    previous = { validators, header };
  }
}

function verifyEntry(network: Network, header: Header, entry: Entry): void {
  const { position, transfer } = entry;
  checkRule(position.height === header.height, 'invalid_entry_proof', `entry.position.height is ${position.height}`);
  checkRule(obeysTransferLimits(transfer), 'invalid_entry_proof', 'entry.transfer is not a positive amount between two different accounts, with the fields of its kind');
  const leaf = computeDigest(network.genesisHash, 'entry', entry.salt, hashTransfer(network, entry.firm, transfer), resultCodec.encode(entry.result));
  const root = computePathRoot(network, leaf, position.index, header.entry_count, entry.path);
  checkRule(root === header.entries_root, 'invalid_entry_proof', `entry.path does not lead from the entry at index ${position.index} to entries_root`);
}
