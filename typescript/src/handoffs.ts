import { GENESIS_SEED_INPUTS, verifyCertificate, verifyProposer, verifySeed } from './block.js';
import { checkRule, verifyAtHeight } from './errors.js';
import { computeEpoch, selectValidatorSet, type Network } from './network.js';
import { verifyVersionOrder } from './rules.js';
import type { Receipt } from './structures.js';

/** R3 to R8, for a receipt of format 1. */
export function verifyHandoffs(network: Network, receipt: Receipt): void {
  verifyHandoffHeights(network, receipt);
  verifyBlocks(network, receipt);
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
