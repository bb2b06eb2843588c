// The API's responses, with the fields that the client uses.
import { amount, boolean, currency, defineArray, defineDefault, defineEnum, defineOpenObject, defineOptional, defineString, hash, id, time, u16, u64, type Parsed } from './codec.js';
import { positionParser, recordParser, resultCodec, snapshotCodec, transferCodec } from './structures.js';

const CERTIFIED_STATUSES = ['settled', 'rejected', 'reserved', 'voided', 'queued', 'cancelled', 'delivered'] as const;

const optionalText = defineOptional(defineString(65_535));
const outcomeParser = defineOpenObject({
  firm: u16,
  id,
  status: defineEnum([...CERTIFIED_STATUSES, 'expired', 'refused', 'pending']),
  result: defineOptional(resultCodec),
  position: defineOptional(positionParser),
  code: optionalText,
  detail: optionalText,
  archived: defineOptional(boolean),
});
export const transferRecordParser = defineOpenObject({
  firm: defineOptional(u16),
  id: defineOptional(id),
  status: defineEnum([...CERTIFIED_STATUSES, 'timed_out', 'pending']),
  result: defineOptional(resultCodec),
  position: defineOptional(positionParser),
  transfer: defineOptional(transferCodec),
  height: defineOptional(u64),
});
export const submissionParser = defineOpenObject({ results: defineArray(outcomeParser) });
export const problemParser = defineOpenObject({ code: optionalText, detail: optionalText, height: defineOptional(u64), results: defineArray(outcomeParser) });
export const receiptHeightParser = defineOpenObject({ block: defineOptional(defineOpenObject({ header: defineOpenObject({ height: u64 }) })) });
export const statusParser = defineOpenObject({ height: u64, block_hash: hash, ledger_time_ms: time });
export const blockPageParser = defineOpenObject({ blocks: defineArray(recordParser) });
export const epochSnapshotParser = defineOpenObject({ snapshot: snapshotCodec });
export const accountParser = defineOpenObject({ currency, balance: amount, credit_limit: amount, reserved: defineDefault(amount, '0'), height: u64 });
export const returnedAmountParser = defineOpenObject({ amount, height: u64 });
export const registryParser = defineOpenObject({ height: u64, firms: defineArray(defineOpenObject({ id: u16, encryption_key: defineOptional(hash) })) });
const openTransferParser = defineOpenObject({ position: positionParser, transfer: transferCodec });
/** A page has `reservations` or `payments`. */
export const openTransferPageParser = defineOpenObject({ height: u64, next: optionalText, reservations: defineArray(openTransferParser), payments: defineArray(openTransferParser) });
export const pendingFeedPageParser = defineOpenObject({ height: u64, next: defineString(65_535), has_more: boolean, transfers: defineArray(transferRecordParser) });

/** A validator's report on one transfer. Only a receipt proves it. */
export type Outcome = Parsed<typeof outcomeParser>;
export type TransferRecord = Parsed<typeof transferRecordParser>;
export type Status = Parsed<typeof statusParser>;
export type Account = Parsed<typeof accountParser>;
/** A reservation or queued payment that has no ending. Its transfer lacks the reference. */
export type OpenTransfer = Parsed<typeof openTransferParser>;
export type PendingFeedPage = Parsed<typeof pendingFeedPageParser>;
