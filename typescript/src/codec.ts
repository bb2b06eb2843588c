// The types of the specification's "Conventions". Values keep their JSON representation in memory.
import { hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { VerificationError } from './errors.js';

export interface Parser<T> {
  /** Validates a JSON value and returns a copy. `path` names the value in a `malformed` error. */
  parse(value: unknown, path: string): T;
}

export interface Codec<T> extends Parser<T> {
  /** Returns the binary encoding of a value that `parse` accepts. */
  encode(value: T): Uint8Array;
}

export type Parsed<P> = P extends Parser<infer T> ? T : never;
type ParsedFields<F> = { [K in keyof F]: Parsed<F[K]> };

export function checkFormat(condition: boolean, path: string, expected: string): asserts condition {
  if (!condition) throw new VerificationError('malformed', `${path} must be ${expected}`);
}

function encodeInteger(value: bigint, byteCount: number): Uint8Array {
  return hexToBytes(BigInt.asUintN(8 * byteCount, value).toString(16).padStart(2 * byteCount, '0'));
}

export function defineInteger(byteCount: number, minimum: number, maximum: number): Codec<number> {
  return {
    parse(value, path) {
      const isValid = typeof value === 'number' && Number.isInteger(value) && value >= minimum && value <= maximum;
      checkFormat(isValid, path, `an integer from ${minimum} to ${maximum}`);
      return value;
    },
    encode: (value) => encodeInteger(BigInt(value), byteCount),
  };
}

export const u8 = defineInteger(1, 0, 0xff);
export const u16 = defineInteger(2, 0, 0xffff);
export const u32 = defineInteger(4, 0, 0xffff_ffff);
export const u64 = defineInteger(8, 0, Number.MAX_SAFE_INTEGER);
export const time = defineInteger(8, Number.MIN_SAFE_INTEGER, Number.MAX_SAFE_INTEGER);
export const formatVersion = defineInteger(1, 1, 1);

export const boolean: Codec<boolean> = {
  parse(value, path) {
    checkFormat(typeof value === 'boolean', path, 'true or false');
    return value;
  },
  encode: (value) => u8.encode(Number(value)),
};

function defineText(expected: string, isValid: (text: string) => boolean, encode: (text: string) => Uint8Array): Codec<string> {
  return {
    parse(value, path) {
      checkFormat(typeof value === 'string' && isValid(value), path, expected);
      return value;
    },
    encode,
  };
}

function prependLength(bytes: Uint8Array): Uint8Array {
  return Buffer.concat([u16.encode(bytes.length), bytes]);
}

function isHex(text: string): boolean {
  return text.length % 2 === 0 && /^[0-9a-f]*$/.test(text);
}

export function defineBytes(byteCount: number): Codec<string> {
  return defineText(`${byteCount} bytes in lowercase hexadecimal`, (text) => text.length === 2 * byteCount && isHex(text), hexToBytes);
}

export const hash = defineBytes(32);

export const bitmap = defineText(
  'at most 1024 bytes in lowercase hexadecimal, with a nonzero last byte',
  (text) => text.length <= 2048 && isHex(text) && !text.endsWith('00'),
  (text) => prependLength(hexToBytes(text)),
);

/** Returns the validator IDs in a bitmap, in ascending order. */
export function listBitmapIds(text: string): number[] {
  return [...hexToBytes(text)].flatMap((byte, index) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => byte & (1 << bit)).map((bit) => 8 * index + bit),
  );
}

export const amount = defineText(
  'a signed 64-bit integer as a decimal string',
  (text) => /^(0|-?[1-9]\d{0,18})$/.test(text) && BigInt.asIntN(64, BigInt(text)) === BigInt(text),
  (text) => encodeInteger(BigInt(text), 8),
);

export const id = defineText(
  'a lowercase UUID',
  (text) => /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/.test(text),
  (text) => hexToBytes(text.replaceAll('-', '')),
);

export const currency = defineText('three letters from A to Z', (text) => /^[A-Z]{3}$/.test(text), utf8ToBytes);

function splitAccount(text: string): { firm: number; accountNumber: number } {
  const match = /^F(0|[1-9]\d*)-(0|[1-9]\d*)$/.exec(text);
  return { firm: Number(match?.[1]), accountNumber: Number(match?.[2]) };
}

export const account = defineText(
  'F<firm>-<number>, with a firm below 2^16 and a number below 2^48',
  (text) => {
    const { firm, accountNumber } = splitAccount(text);
    return firm < 2 ** 16 && accountNumber < 2 ** 48;
  },
  (text) => {
    const { firm, accountNumber } = splitAccount(text);
    return Buffer.concat([u16.encode(firm), encodeInteger(BigInt(accountNumber), 6)]);
  },
);

export function defineString(maxBytes: number): Codec<string> {
  return defineText(
    `a string of at most ${maxBytes} bytes`,
    (text) => Buffer.byteLength(text) <= maxBytes,
    (text) => prependLength(utf8ToBytes(text)),
  );
}

/** Base64 data. An absent value is empty. */
export function defineData(maxBytes: number): Codec<string> {
  const codec = defineText(
    `padded standard base64 of at most ${maxBytes} bytes`,
    (text) => {
      // Buffer skips invalid characters, so only a round trip validates the text.
      const bytes = Buffer.from(text, 'base64');
      return bytes.length <= maxBytes && bytes.toString('base64') === text;
    },
    (text) => prependLength(Buffer.from(text, 'base64')),
  );
  return { ...codec, parse: (value, path) => codec.parse(value ?? '', path) };
}

/** A name in JSON, and a u8 in binary: its index in `names` plus `firstValue`. */
export function defineEnum<const Name extends string>(names: readonly Name[], firstValue = 1): Codec<Name> {
  return {
    parse(value, path) {
      const name = names.find((candidate) => candidate === value);
      checkFormat(name !== undefined, path, `one of ${names.join(', ')}`);
      return name;
    },
    encode: (name) => u8.encode(names.indexOf(name) + firstValue),
  };
}

export function defineOptional<T>(parser: Parser<T>): Parser<T | undefined> {
  return { parse: (value, path) => (value === undefined || value === null ? undefined : parser.parse(value, path)) };
}

/** The specification's `optional(T)`: JSON omits an absent value, and the encoding starts with a presence byte. */
export function addPresenceByte<T>(codec: Codec<T>): Codec<T | undefined> {
  return { ...defineOptional(codec), encode: (value) => (value === undefined ? u8.encode(0) : Buffer.concat([u8.encode(1), codec.encode(value)])) };
}

/** A field that JSON omits if it has `defaultValue`. */
export function defineDefault<T>(codec: Codec<T>, defaultValue: T): Codec<T> {
  return { parse: (value, path) => codec.parse(value ?? defaultValue, path), encode: (value) => codec.encode(value ?? defaultValue) };
}

/** A JSON array that has no binary encoding. */
export function defineArray<T>(element: Parser<T>, maxCount = Infinity): Parser<T[]> {
  return {
    parse(value, path) {
      const elements = value ?? [];
      checkFormat(Array.isArray(elements), path, 'an array');
      checkFormat(elements.length <= maxCount, path, `an array of at most ${maxCount} elements`);
      return elements.map((item: unknown, index) => element.parse(item, `${path}[${index}]`));
    },
  };
}

export function defineList<T>(element: Codec<T>, maxCount: number, count: Codec<number> = u16): Codec<T[]> {
  return {
    ...defineArray(element, maxCount),
    encode: (items) => Buffer.concat([count.encode(items.length), ...items.map((item) => element.encode(item))]),
  };
}

/** A JSON object that has no binary encoding, and whose unknown fields are dropped. */
export function defineOpenObject<F extends Record<string, Parser<unknown>>>(fields: F): Parser<ParsedFields<F>> {
  return {
    parse(value, path) {
      checkFormat(typeof value === 'object' && value !== null && !Array.isArray(value), path, 'an object');
      const entries = Object.entries(fields).map(([name, field]) => [name, field.parse(Reflect.get(value, name), `${path}.${name}`)]);
      return Object.fromEntries(entries) as ParsedFields<F>;
    },
  };
}

/** A JSON object that has no binary encoding. An unknown field is malformed, because a reader could take it as verified. */
export function defineObject<F extends Record<string, Parser<unknown>>>(fields: F): Parser<ParsedFields<F>> {
  const parser = defineOpenObject(fields);
  return {
    parse(value, path) {
      const parsed = parser.parse(value, path);
      for (const name of Object.keys(value as object)) checkFormat(Object.hasOwn(fields, name), `${path}.${name}`, 'absent');
      return parsed;
    },
  };
}

/** A structure, encoded in the order of `fields`. */
export function defineStruct<F extends Record<string, Codec<unknown>>>(fields: F): Codec<ParsedFields<F>> {
  return {
    ...defineObject(fields),
    encode: (value) => Buffer.concat(Object.entries(fields).map(([name, field]) => field.encode(value[name]))),
  };
}

/** Adds the leading `version` byte, which is absent from JSON. */
export function addVersion<T>(codec: Codec<T>): Codec<T> {
  return { ...codec, encode: (value) => Buffer.concat([formatVersion.encode(1), codec.encode(value)]) };
}
