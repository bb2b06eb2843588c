/** The causes of rejection that the specification names. */
export type FailureCode =
  | 'malformed'
  | 'wrong_network'
  | 'wrong_height'
  | 'unsupported_version'
  | 'wrong_version'
  | 'wrong_parent'
  | 'wrong_snapshot'
  | 'wrong_accumulator'
  | 'invalid_snapshot'
  | 'invalid_timestamp'
  | 'invalid_round_interval'
  | 'invalid_seed'
  | 'invalid_period'
  | 'invalid_step'
  | 'unknown_validator'
  | 'invalid_sortition_proof'
  | 'no_seat'
  | 'duplicate_signer'
  | 'committee_below_threshold'
  | 'invalid_vote_signature'
  | 'insufficient_stake'
  | 'invalid_aggregate_signature'
  | 'invalid_entry_proof'
  | 'wrong_history_root'
  | 'invalid_history_proof'
  | 'history_proof_needed'
  | 'checkpoint_needed';

/** The input violates a rule of the specification. `height` is set if one block is at fault. */
export class VerificationError extends Error {
  override readonly name = 'VerificationError';

  constructor(
    readonly code: FailureCode,
    readonly detail: string,
    readonly height?: number,
  ) {
    super(`${height === undefined ? '' : `height ${height}: `}${code}: ${detail}`);
  }
}

export function checkRule(condition: boolean, code: FailureCode, detail: string): asserts condition {
  if (!condition) throw new VerificationError(code, detail);
}

/** Calls `verify`, and adds `height` to a VerificationError that it throws. */
export function verifyAtHeight<T>(height: number, verify: () => T): T {
  try {
    return verify();
  } catch (error) {
    throw error instanceof VerificationError ? new VerificationError(error.code, error.detail, height) : error;
  }
}
