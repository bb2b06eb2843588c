import { createElement, formatTime, renderChildren } from './dom.js';

/** @typedef {{timeMs: number, value: number}} Sample */

const WIDTH = 400;
const HEIGHT = 120;
const PLOT = { left: 44, right: WIDTH - 2, top: 8, bottom: HEIGHT - 18 };

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(tag, attributes, text = '') {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @param {number} value */
export const formatValue = (value) => value.toLocaleString('en', { maximumSignificantDigits: 3 });

/** Draws each of `lines` by itself, on a time axis that ends at `endMs`. @type {(id: string, title: string, latest: string, lines: Sample[][], endMs: number) => void} */
export function renderChart(id, title, latest, lines, endMs) {
  const [samples, caption] = [lines.flat(), createElement('figcaption', `${title}: ${latest}`)];
  const first = samples.at(0);
  if (!first) {
    renderChildren(id, [caption]);
    return;
  }
  const maximum = 1.1 * Math.max(...samples.map((sample) => sample.value)) || 1;
  /** @param {number} timeMs */
  const computeX = (timeMs) => PLOT.left + ((PLOT.right - PLOT.left) * (timeMs - first.timeMs)) / (endMs - first.timeMs || 1);
  /** @param {number} value */
  const computeY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / maximum;
  const chart = createShape('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': `${title} over time` });
  for (const value of [0, maximum / 2, maximum]) {
    const y = computeY(value);
    chart.append(
      createShape('line', { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape('text', { x: PLOT.left - 4, y: y + 4, 'text-anchor': 'end' }, formatValue(value)),
    );
  }
  chart.append(
    // The repeated first point makes a single sample a dot.
    ...lines.map((line) => createShape('polyline', { points: [...line.slice(0, 1), ...line].map((sample) => `${computeX(sample.timeMs)},${computeY(sample.value)}`).join(' ') })),
    createShape('text', { x: PLOT.left, y: HEIGHT - 2 }, formatTime(first.timeMs)),
    createShape('text', { x: PLOT.right, y: HEIGHT - 2, 'text-anchor': 'end' }, `${formatTime(endMs)} UTC`),
  );
  renderChildren(id, [caption, chart]);
}
