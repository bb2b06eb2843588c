// Writes a firm's requests to a connector, and classifies the responses as docs/connector.md and docs/iso20022.md tell a caller to.
import type { Answer, Instruction, Verdict } from './connector-history.js';
import type { Position } from './history.js';

export interface ConnectorRequest {
  path: string;
  body?: string;
}

export type Classification = Pick<Answer, 'verdict' | 'position'>;

export const WAIT_MS = 1_500;
/** Ends the group header of a message with one transaction. */
export const SINGLE_HEADER_END = '<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>';
const JSON_VERDICTS: Record<string, Verdict> = { settled: 'settled', rejected: 'rejected', refused: 'refused' };

export function formatAmount(minorUnits: number): string {
  return `${Math.floor(minorUnits / 100)}.${String(minorUnits % 100).padStart(2, '0')}`;
}

export function formatAgent(element: string, firm: number): string {
  return `<${element}><FinInstnId><BICFI>DV${String(firm).padStart(2, '0')}US00</BICFI></FinInstnId></${element}>`;
}

export function buildDocument(name: string, root: string, content: string, messageId = 'M1'): ConnectorRequest {
  const header = `<GrpHdr><MsgId>${messageId}</MsgId><CreDtTm>${new Date().toISOString()}</CreDtTm>`;
  return { path: `/v1/iso20022?wait_ms=${WAIT_MS}`, body: `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:${name}"><${root}>${header}${content}</${root}></Document>` };
}

export function buildSubmission({ firm, payee, format, key, amount, returnOf }: Instruction): ConnectorRequest {
  if (format === 'json') {
    const payment = { idempotency_key: key, debit_account: `F${firm}-0`, credit_account: `F${payee}-0`, currency: 'USD', amount: formatAmount(amount) };
    return { path: `/v1/payments?wait_ms=${WAIT_MS}`, body: JSON.stringify({ ...payment, remittance: 'Invoice', return_of: returnOf }) };
  }
  if (returnOf) {
    const references = `<RtrId>${key}</RtrId><OrgnlUETR>${returnOf}</OrgnlUETR>`;
    const details = `${formatAgent('InstgAgt', firm)}${formatAgent('InstdAgt', payee)}<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>`;
    return buildDocument('pacs.004.001.10', 'PmtRtr', `${SINGLE_HEADER_END}<TxInf>${references}<RtrdIntrBkSttlmAmt Ccy="USD">${formatAmount(amount)}</RtrdIntrBkSttlmAmt>${details}</TxInf>`);
  }
  const parties = `<Dbtr><Nm>Payer</Nm></Dbtr>${formatAgent('DbtrAgt', firm)}${formatAgent('CdtrAgt', payee)}<Cdtr><Nm>Payee</Nm></Cdtr>`;
  const payment = `<PmtId><EndToEndId>E1</EndToEndId><UETR>${key}</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">${formatAmount(amount)}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`;
  return buildDocument('pacs.008.001.09', 'FIToFICstmrCdtTrf', `${SINGLE_HEADER_END}<CdtTrfTxInf>${payment}${parties}</CdtTrfTxInf>`);
}

/** A pacs.028 states the original's creation time only if `creationTime` is given. */
export function buildStatusRequest({ format, key, returnOf }: Instruction, creationTime?: Date): ConnectorRequest {
  if (format === 'json') return { path: `/v1/payments/${key}` };
  const time = creationTime ? `<OrgnlCreDtTm>${creationTime.toISOString()}</OrgnlCreDtTm>` : '';
  const group = `<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>${returnOf ? 'pacs.004.001.10' : 'pacs.008.001.09'}</OrgnlMsgNmId>${time}</OrgnlGrpInf>`;
  const reference = returnOf ? `<OrgnlTxId>${key}</OrgnlTxId>` : `<OrgnlUETR>${key}</OrgnlUETR>`;
  return buildDocument('pacs.028.001.04', 'FIToFIPmtStsReq', `</GrpHdr><TxInf>${group}${reference}</TxInf>`);
}

function classifyStatusReport(text: string): Classification {
  const readElement = (name: string): string | undefined => new RegExp(`<${name}>([^<]*)<`).exec(text)?.[1];
  const [height, index] = readElement('ClrSysRef')?.split('-').map(Number) ?? [];
  const position = height !== undefined && index !== undefined ? { height, index } : undefined;
  const status = readElement('TxSts') ?? readElement('GrpSts');
  if (status === 'ACSC') return { verdict: 'settled', position };
  if (status !== 'RJCT') return { verdict: 'open' };
  if (readElement('Cd') === 'AM05') return { verdict: 'conflict' };
  return { verdict: position ? 'rejected' : 'refused', position };
}

/** A 404 is no outcome, and neither is a problem whose status allows a retry. */
export function classifyResponse(httpStatus: number, text: string): Classification {
  if (httpStatus === 404 || httpStatus === 429 || httpStatus >= 500) return { verdict: 'open' };
  if (text.startsWith('<')) return classifyStatusReport(text);
  const { status, code, position } = JSON.parse(text) as { status: string | number; code?: string; position?: Position };
  if (code === 'id_conflict') return { verdict: 'conflict' };
  return { verdict: JSON_VERDICTS[status] ?? (httpStatus >= 400 ? 'refused' : 'open'), position };
}
