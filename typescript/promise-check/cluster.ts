import assert from 'node:assert/strict';
import { execFileSync, spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { closeSync, mkdirSync, openSync, readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { join, resolve } from 'node:path';
import { createInterface } from 'node:readline';
import { parseEncryptionKey, parseGenesis, parseSecretKey, type Network } from '../src/index.js';
import { FLOODING_FIRM, getTimeMs, type History } from './history.js';

const VALIDATOR_COUNT = 7;
const DEVNET_FLAGS = ['--validators', String(VALIDATOR_COUNT), '--round-interval', '500ms', '--epoch-rounds', '16'];
const START_ATTEMPT_COUNT = 3;
const START_TIMEOUT_MS = 120_000;
const RESTART_DELAY_MS = 500;
const PARTITION_RULE_PRIORITY = 10;
const OBSERVER_HOST = '127.0.0.2';
const TLS_HOST = '127.0.0.3';

type KeyRole = 'payment' | 'administration' | 'access';

export interface Validator {
  readonly index: number;
  readonly firm: number;
  readonly url: string;
  readonly peerPort: number;
  readonly stakeShare: number;
  readonly dataDirectory: string;
  command: readonly string[];
}

function readJson<T>(path: string): T {
  return JSON.parse(readFileSync(path, 'utf8')) as T;
}

export function getBinaryPath(): string {
  const binary = process.env['DOVETAIL_BINARY'];
  assert(binary, 'DOVETAIL_BINARY must be the path of a dovetail executable');
  return resolve(binary);
}

function runIpCommands(commands: string[]): void {
  execFileSync('ip', ['-batch', '-'], { input: commands.join('\n') + '\n' });
}

/** Enables loopback in a new network namespace, and lets partition rules precede the local routing table. */
export function configureNamespace(): void {
  runIpCommands(['link set lo up', 'rule add priority 1000 lookup local', 'rule delete priority 0']);
}

/** Runs `devnet up` until its first block and stops it, because only a parent process learns why a validator ended. */
async function createDevnet(binaryPath: string, directory: string, flags: string[]): Promise<void> {
  // The ports are random, so a start can fail because another process has bound one.
  for (let attempt = 0; attempt < START_ATTEMPT_COUNT; attempt++) {
    rmSync(directory, { recursive: true, force: true });
    const child = spawn(binaryPath, ['devnet', 'up', '--json', '--dir', directory, ...DEVNET_FLAGS, ...flags], {
      stdio: ['ignore', 'pipe', 'inherit'],
      timeout: START_TIMEOUT_MS,
    });
    await once(child, 'spawn');
    const exited = once(child, 'exit');
    let isReady = false;
    for await (const line of createInterface({ input: child.stdout })) {
      if ((JSON.parse(line) as { event: string }).event !== 'ready') continue;
      isReady = true;
      child.kill('SIGTERM');
    }
    await exited;
    if (isReady) return;
  }
  throw new Error(`dovetail devnet up exited before it was ready, in ${START_ATTEMPT_COUNT} attempts`);
}

/** Adds a TLS listener whose rate limit a few requests exhaust. The listener without TLS keeps its address, and has no limit. */
function enableTls({ dataDirectory, url }: Validator): { url: string; certificate: Buffer } {
  const [configPath = '', keyPath = '', certificatePath = ''] = ['config.json', 'tls.key', 'tls.crt'].map((name) => join(dataDirectory, '..', name));
  const subject = ['-subj', '/CN=validator', '-addext', `subjectAltName=IP:${TLS_HOST}`];
  execFileSync('openssl', ['req', '-x509', '-newkey', 'ed25519', '-nodes', '-keyout', keyPath, '-out', certificatePath, ...subject], { stdio: 'pipe' });
  const { host, port } = new URL(url);
  const changes = { api_address: `${TLS_HOST}:${port}`, operator_address: host, tls_key_file: keyPath, tls_certificate_file: certificatePath, firm_requests_per_second: 1 };
  writeFileSync(configPath, JSON.stringify({ ...readJson<object>(configPath), ...changes }));
  return { url: `https://${changes.api_address}`, certificate: readFileSync(certificatePath) };
}

/** The validator processes of a development network. Like systemd, it restarts one that ends by itself. */
export class Cluster {
  readonly genesis: unknown;
  readonly network: Network;
  readonly validators: Validator[];
  /** Their indexes follow the validators'. The methods that start, signal and kill validators also take them. */
  readonly observers: Validator[] = [];
  /** Belongs to the first validator. */
  readonly tlsListener: ReturnType<typeof enableTls>;
  readonly starts: History['starts'] = [];
  readonly exits: History['exits'] = [];
  readonly #processes = new Map<Validator, ChildProcess>();
  #partitionRuleCount = 0;

  /** `hasNamespace` is true only in a network namespace that this run created. Each validator runs `binaryPath` until `upgradeValidator`. */
  static async create(directory: string, hasNamespace: boolean, devnetFlags: string[] = [], binaryPath = getBinaryPath()): Promise<Cluster> {
    await createDevnet(binaryPath, directory, devnetFlags);
    return new Cluster(directory, hasNamespace);
  }

  private constructor(
    readonly directory: string,
    readonly hasNamespace: boolean,
  ) {
    this.genesis = readJson(join(directory, 'genesis.json'));
    this.network = parseGenesis(this.genesis);
    const { genesisValidators } = this.network;
    type NodeManifest = { api_url: string; data_directory: string; command: string[] };
    const { validators } = readJson<{ validators: NodeManifest[] }>(join(directory, 'devnet.json'));
    this.validators = validators.map(({ api_url: url, data_directory: dataDirectory, command }, index) => {
      const { peer_address: peerAddress } = readJson<{ peer_address: string }>(join(dataDirectory, '../config.json'));
      const { firm, stake } = genesisValidators.getValidator(index);
      const stakeShare = stake / Number(genesisValidators.totalStake);
      return { index, firm, url, dataDirectory, command, stakeShare, peerPort: Number(peerAddress.split(':').at(-1)) };
    });
    assert(this.validators[0]);
    this.tlsListener = enableTls(this.validators[0]);
  }

  /** Configures an observer of `validatorUrls`, which has the port of one validator at another address. */
  addObserver(validatorUrls: string[]): Validator {
    const { firm, url } = this.validators[this.observers.length] as Validator;
    const [observerDirectory, address] = [join(this.directory, `observers/${this.observers.length}`), `${OBSERVER_HOST}:${new URL(url).port}`];
    const [configPath, dataDirectory] = [join(observerDirectory, 'config.json'), join(observerDirectory, 'data')];
    mkdirSync(dataDirectory, { recursive: true });
    writeFileSync(configPath, JSON.stringify({ format_version: 1, genesis_file: '../../genesis.json', data_directory: 'data', api_address: address, observer: { validators: validatorUrls } }));
    const command = [getBinaryPath(), 'node', 'run', '--config', configPath];
    const observer = { index: this.validators.length + this.observers.length, firm, url: `http://${address}`, dataDirectory, command, stakeShare: 0, peerPort: 0 };
    this.observers.push(observer);
    return observer;
  }

  /** Restarts `validator` with DOVETAIL_BINARY. */
  async upgradeValidator(validator: Validator): Promise<void> {
    await this.killValidators([validator]);
    validator.command = [getBinaryPath(), ...validator.command.slice(1)];
    this.startValidators([validator]);
  }

  listNonFloodingFirms(): number[] {
    return this.validators.map(({ firm }) => firm).filter((firm) => firm !== FLOODING_FIRM);
  }

  getKeyPath(firm: number, role: KeyRole): string {
    return join(this.directory, `firms/${firm}/${role}.pem`);
  }

  readKey(firm: number, role: KeyRole): Uint8Array {
    return parseSecretKey(readFileSync(this.getKeyPath(firm, role), 'utf8'));
  }

  readEncryptionKeys(firm: number): Uint8Array[] {
    const keyDirectory = join(this.directory, `firms/${firm}/encryption`);
    return readdirSync(keyDirectory).map((name) => parseEncryptionKey(readFileSync(join(keyDirectory, name), 'utf8')));
  }

  readLogLines(validator: Validator): string[] {
    return readFileSync(join(validator.dataDirectory, '../node.log'), 'utf8').trimEnd().split('\n');
  }

  readLogTail(validator: Validator, lineCount: number): string {
    return this.readLogLines(validator).slice(-lineCount).join('\n');
  }

  startValidators(validators: readonly Validator[]): void {
    for (const validator of validators) {
      const [executable = '', ...args] = validator.command;
      const log = openSync(join(validator.dataDirectory, '../node.log'), 'a');
      this.starts.push({ validator: validator.index, timeMs: getTimeMs() });
      const child = spawn(executable, args, { stdio: ['ignore', log, log], env: { ...process.env, GOMAXPROCS: '2' } });
      closeSync(log);
      this.#processes.set(validator, child);
      child.once('exit', () => {
        const isCurrent = (): boolean => this.#processes.get(validator) === child;
        if (!isCurrent()) return;
        this.exits.push({ validator: validator.index, logTail: this.readLogTail(validator, 3) });
        setTimeout(() => isCurrent() && this.startValidators([validator]), RESTART_DELAY_MS);
      });
    }
  }

  signalValidators(validators: readonly Validator[], signal: 'SIGSTOP' | 'SIGCONT'): void {
    for (const validator of validators) this.#processes.get(validator)?.kill(signal);
  }

  /** Sends SIGKILL to all of `validators` before it waits for any. */
  async killValidators(validators: readonly Validator[]): Promise<void> {
    await Promise.all(
      validators.map(async (validator) => {
        const child = this.#processes.get(validator);
        this.#processes.delete(validator);
        if (child?.kill('SIGKILL')) await once(child, 'exit');
      }),
    );
  }

  /** Blocks peer packets from `side` to the others, and the reverse unless `isOneWay`. Clients still reach everyone. */
  partitionNetwork(side: readonly Validator[], isOneWay: boolean): void {
    assert(this.hasNamespace, 'a partition requires a private network namespace');
    const formatRule = (from: Validator, to: Validator): string =>
      `rule add priority ${PARTITION_RULE_PRIORITY} ipproto 17 sport ${from.peerPort} dport ${to.peerPort} blackhole`;
    const others = this.validators.filter((validator) => !side.includes(validator));
    const rules = side.flatMap((a) => others.flatMap((b) => (isOneWay ? [formatRule(a, b)] : [formatRule(a, b), formatRule(b, a)])));
    runIpCommands(rules);
    this.#partitionRuleCount += rules.length;
  }

  healNetwork(): void {
    if (this.#partitionRuleCount > 0) runIpCommands(Array<string>(this.#partitionRuleCount).fill(`rule delete priority ${PARTITION_RULE_PRIORITY}`));
    this.#partitionRuleCount = 0;
  }
}
