import { once } from 'node:events';
import { connect, createServer, type AddressInfo, type Server, type Socket } from 'node:net';

/** Relays the connections of one observer or connector to its nodes, so that they can be cut while clients still reach both. */
export class Relay {
  readonly #servers: Server[] = [];
  readonly #sockets = new Set<Socket>();
  #isCut = false;

  /** Returns the URL that leads to `targetUrl`. */
  async addTarget(targetUrl: string): Promise<string> {
    const { hostname, port } = new URL(targetUrl);
    const server = createServer({ noDelay: true }, (inbound) => {
      const outbound = connect({ host: hostname, port: Number(port), noDelay: true });
      for (const [from, to] of [[inbound, outbound], [outbound, inbound]] as const) {
        this.#sockets.add(from);
        from.on('data', (chunk) => to.write(chunk)).on('error', () => undefined).on('close', () => {
          this.#sockets.delete(from);
          to.end();
        });
        if (this.#isCut) from.pause();
      }
    }).listen(0, '127.0.0.1');
    await once(server, 'listening');
    this.#servers.push(server);
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  /** While the relay is cut, it delays all data, as TCP does in a partition. */
  setCut(isCut: boolean): void {
    this.#isCut = isCut;
    for (const socket of this.#sockets) socket[isCut ? 'pause' : 'resume']();
  }

  close(): void {
    for (const server of this.#servers) server.close();
    for (const socket of this.#sockets) socket.destroy();
  }
}
