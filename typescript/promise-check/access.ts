// The requests over TLS: a revocation while the firm's rate limit is exhausted, and requests for a cached receipt.
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { request as createRequest } from 'node:https';
import { json as readJsonBody } from 'node:stream/consumers';
import type { Cluster } from './cluster.js';
import { FLOODING_FIRM, getTimeMs, REVOCATION_ID, type AccessStep, type AccessSteps, type Entry, type ResponseBody } from './history.js';
import { encodeKeyChange, signOperation } from './operations.js';

const THIEF_ADDRESS = '127.0.0.1';
const OWNER_ADDRESS = '127.0.0.2';
const EXPIRY_MS = 60_000;
/** Each costs two seconds of the firm's rate, so together they outlast every timeout of a run. */
const EXHAUSTING_REQUEST_COUNT = 100;

function signRevocation(cluster: Cluster): string {
  const payload = encodeKeyChange(cluster, FLOODING_FIRM, 'revoke', 'access', cluster.readKey(FLOODING_FIRM, 'access'));
  return signOperation(cluster, { firm: FLOODING_FIRM, id: REVOCATION_ID, kind: 'administration', expiryMs: Math.floor(getTimeMs()) + EXPIRY_MS, payload });
}

/** A client of the TLS listener of the first validator. */
export class AccessClient {
  readonly steps: AccessSteps = {};
  readonly #credentials: { key: Buffer; cert: Buffer }[];

  constructor(private readonly cluster: Cluster) {
    this.#credentials = cluster.validators.map(({ firm }) => {
      const keyPath = cluster.getKeyPath(firm, 'access');
      return { key: readFileSync(keyPath), cert: execFileSync('openssl', ['req', '-x509', '-key', keyPath, '-subj', '/CN=firm']) };
    });
  }

  /** Uses the access key of `firm`, or none if it is undefined. `delayBody` is called once the validator asks for the body. */
  #sendRequest(firm: number | undefined, path: string, transaction?: string, localAddress = THIEF_ADDRESS, delayBody?: () => Promise<void>): Promise<AccessStep> {
    const { url, certificate } = this.cluster.tlsListener;
    const payload = transaction && JSON.stringify({ transactions: [transaction] });
    const headers = delayBody ? { expect: '100-continue', 'content-length': payload?.length } : {};
    const options = { ...(firm === undefined ? {} : this.#credentials[firm]), ca: certificate, localAddress, headers, method: transaction ? 'POST' : 'GET' };
    return new Promise((resolve, reject) => {
      const call = createRequest(new URL(`/v1/${path}`, url), options, (response) => {
        readJsonBody(response).then((body) => resolve({ httpStatus: response.statusCode ?? 0, body: body as ResponseBody }), reject);
      });
      call.on('error', reject);
      if (delayBody) call.on('continue', () => void delayBody().then(() => call.end(payload)));
      else call.end(payload);
    });
  }

  /** Malformed transactions count against the rate limit too. */
  #sendAsThief(delayBody?: () => Promise<void>): Promise<AccessStep> {
    return this.#sendRequest(FLOODING_FIRM, 'transactions', Buffer.alloc(2_048).toString('base64'), THIEF_ADDRESS, delayBody);
  }

  /** Overdraws the rate limit of FLOODING_FIRM at any speed of the host: a request is charged for its body, and each is admitted before the first body is sent. */
  async exhaustRateLimit(): Promise<void> {
    let sendBodies = (): void => {};
    const barrier = new Promise<void>((resolve) => (sendBodies = resolve));
    const responses: Promise<AccessStep>[] = [];
    const admissions = Array.from({ length: EXHAUSTING_REQUEST_COUNT }, () => new Promise<unknown>((resolve, reject) => {
      const response = this.#sendAsThief(() => {
        resolve(undefined);
        return barrier;
      });
      responses.push(response);
      response.then(resolve, reject);
    }));
    await Promise.all(admissions);
    sendBodies();
    await Promise.all(responses);
  }

  /** Revokes the access key of FLOODING_FIRM between two submissions that its rate limit should refuse, after exhaustRateLimit. */
  async revokeAccessKey(): Promise<void> {
    this.steps.thiefBeforeRevocation = await this.#sendAsThief();
    this.steps.revocation = await this.#sendRequest(FLOODING_FIRM, 'transactions', signRevocation(this.cluster), OWNER_ADDRESS);
    this.steps.thiefAfterRevocation = await this.#sendAsThief();
  }

  /** The owner's request caches the block's tree, so the later ones would be served from the cache. */
  async checkFinalAccess({ firm, transfer }: Entry, height: number): Promise<void> {
    const path = `transfers/${firm}/${transfer.id}/receipt?min_height=${height}`;
    const payee = Number.parseInt(transfer.credit_account.slice(1));
    const otherFirm = this.cluster.validators.find((validator) => ![firm, payee, FLOODING_FIRM].includes(validator.firm))?.firm;
    this.steps.ownReceipt = await this.#sendRequest(firm, path);
    this.steps.foreignReceipt = await this.#sendRequest(otherFirm, path);
    this.steps.publicReceipt = await this.#sendRequest(undefined, path);
    this.steps.thiefAtEnd = await this.#sendAsThief();
  }
}
