// Writes a firm's requests to a connector, and classifies the responses as docs/connector.md and docs/iso20022.md tell a caller to.
import type { Answer, Instruction, Verdict } from './connector-history.js';
import type { MessageContent } from './flow-history.js';
import type { Position } from './history.js';

export interface ConnectorRequest {
  path: string;
  body?: string;
}

export type Classification = Pick<Answer, 'verdict' | 'position'>;

export const WAIT_MS = 1_500;
/** Ends the group header of a message with one transaction. */
export const SINGLE_HEADER_END = '<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>';
/** `settled` stands for every status of an entry that took effect. */
const JSON_VERDICTS: Record<string, Verdict> = { settled: 'settled', delivered: 'settled', reserved: 'settled', queued: 'settled', rejected: 'rejected', refused: 'refused' };
const CASE_STATUSES = { accepted: 'CNCL', refused: 'RJCR', pending: 'PDCR' };

export function formatAmount(minorUnits: number): string {
  return `${Math.floor(minorUnits / 100)}.${String(minorUnits % 100).padStart(2, '0')}`;
}

export function formatAgent(element: string, firm: number): string {
  return `<${element}><FinInstnId><BICFI>DV${String(firm).padStart(2, '0')}US00</BICFI></FinInstnId></${element}>`;
}

function buildIsoRequest(name: string, root: string, content: string): ConnectorRequest {
  return { path: `/v1/iso20022?wait_ms=${WAIT_MS}`, body: `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:${name}"><${root}>${content}</${root}></Document>` };
}

export function buildDocument(name: string, root: string, content: string, messageId = 'M1'): ConnectorRequest {
  const header = `<GrpHdr><MsgId>${messageId}</MsgId><CreDtTm>${new Date().toISOString()}</CreDtTm>`;
  return buildIsoRequest(name, root, header + content);
}

export function buildSubmission({ firm, payee, format, key, amount, returnOf }: Instruction, isInstant = false): ConnectorRequest {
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
  const paymentType = isInstant ? '<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>' : '';
  const payment = `<PmtId><EndToEndId>E1</EndToEndId><UETR>${key}</UETR></PmtId>${paymentType}<IntrBkSttlmAmt Ccy="USD">${formatAmount(amount)}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`;
  return buildDocument('pacs.008.001.09', 'FIToFICstmrCdtTrf', `${SINGLE_HEADER_END}<CdtTrfTxInf>${payment}${parties}</CdtTrfTxInf>`);
}

export function buildInstantAnswer(payer: number, uetr: string, isAccepted: boolean): ConnectorRequest {
  const status = isAccepted ? '<TxSts>ACCP</TxSts>' : '<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>';
  return buildDocument('pacs.002.001.10', 'FIToFIPmtStsRpt', `${formatAgent('InstdAgt', payer)}</GrpHdr><TxInfAndSts><OrgnlUETR>${uetr}</OrgnlUETR>${status}</TxInfAndSts>`);
}

/** Returns a camt.056 for a request, and a camt.029 for an answer. */
export function buildCaseMessage(sender: number, recipient: number, key: string, { type, original_id: uetr, text }: MessageContent): ConnectorRequest {
  const assignment = `<Assgnmt><Id>A1</Id><Assgnr>${formatAgent('Agt', sender)}</Assgnr><Assgne>${formatAgent('Agt', recipient)}</Assgne><CreDtTm>2027-01-01T00:00:00Z</CreDtTm></Assgnmt>`;
  const [name, root, content] = type === 'request'
    ? ['camt.056.001.08', 'FIToFIPmtCxlReq', `<Undrlyg><TxInf><CxlId>${key}</CxlId><OrgnlUETR>${uetr}</OrgnlUETR><CxlRsnInf><AddtlInf>${text}</AddtlInf></CxlRsnInf></TxInf></Undrlyg>`]
    : ['camt.029.001.09', 'RsltnOfInvstgtn', `<Sts><Conf>${CASE_STATUSES[type]}</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>${key}</CxlStsId><OrgnlUETR>${uetr}</OrgnlUETR><CxlStsRsnInf><AddtlInf>${text}</AddtlInf></CxlStsRsnInf></TxInfAndSts></CxlDtls>`];
  return buildIsoRequest(name, root, assignment + content);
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
  if (status === 'ACSC' || status === 'ACTC') return { verdict: 'settled', position };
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
