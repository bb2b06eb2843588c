import { once } from 'node:events';
import { request as createHttpRequest, type IncomingHttpHeaders, type IncomingMessage } from 'node:http';
import { Agent, request as createHttpsRequest } from 'node:https';
import { json as readJson } from 'node:stream/consumers';
import { TLSSocket } from 'node:tls';
import { createAccessCertificate } from './credential.js';

/** How the client connects to `https` URLs. */
export interface TlsOptions {
  /** The content of the firm's access key file. Without it, only the public routes answer. */
  readonly accessKey?: string;
  /** PEM certificates that validate the validators' certificates. The default is Node's. */
  readonly rootCertificates?: string;
}

/** The validator's certificate is not valid for its URL. No request reached it. */
export class UntrustedServerError extends Error {
  override readonly name = 'UntrustedServerError';
}

export interface JsonResponse {
  readonly status: number;
  readonly headers: IncomingHttpHeaders;
  readonly json: unknown;
}

async function* reportProgress(chunks: AsyncIterable<Buffer>, onProgress?: () => void): AsyncGenerator<Buffer> {
  onProgress?.();
  for await (const chunk of chunks) {
    onProgress?.();
    yield chunk;
  }
}

/** Sends requests over connections that it reuses. It follows no redirect. */
export class Transport {
  readonly #httpsAgent: Agent;

  constructor({ accessKey, rootCertificates }: TlsOptions) {
    const credential = accessKey === undefined ? {} : { key: accessKey, cert: createAccessCertificate(accessKey) };
    this.#httpsAgent = new Agent({ ...credential, ca: rootCertificates, minVersion: 'TLSv1.3', keepAlive: true });
  }

  /** Sends a GET, or a POST if there is a `body`. It calls `onProgress` for the response's header, and for each chunk of its body. */
  async sendRequest(url: URL, signal: AbortSignal, body?: string, onProgress?: () => void): Promise<JsonResponse> {
    const options = body === undefined ? { signal } : { signal, method: 'POST', headers: { 'Content-Type': 'application/json' } };
    const request = url.protocol === 'https:' ? createHttpsRequest(url, { ...options, agent: this.#httpsAgent }) : createHttpRequest(url, options);
    // An error after the response also ends its body, which reports it.
    request.on('error', () => undefined).end(body);
    try {
      const [response] = (await once(request, 'response')) as [IncomingMessage];
      return { status: response.statusCode ?? 0, headers: response.headers, json: await readJson(reportProgress(response, onProgress)) };
    } catch (cause) {
      if (request.socket instanceof TLSSocket && request.socket.authorizationError) {
        throw new UntrustedServerError(`the certificate of ${url.origin} is not trusted: ${String(cause)}`, { cause });
      }
      throw signal.aborted ? signal.reason : cause;
    }
  }
}
