// Building blocks of the status page. Text only ever reaches the document as text nodes.

/** @typedef {Node | string} Child */
/** @typedef {(value: number) => string} Format */

/**
 * @param {string} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

/** @param {string} id */
export const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** A table's row is known by its first cell, and any other node by its kind. @param {Node} node */
const keyOf = (node) => (node.nodeName === 'TR' ? `TR ${node.firstChild?.textContent}` : node.nodeName);

/**
 * Like `replaceChildren`, but keeps the nodes that stay the same, and so the text that the reader has selected.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function update(parent, ...children) {
  const unused = [...parent.childNodes];
  const wanted = [...element('div', '', ...children).childNodes].map((fresh) => {
    const at = unused.findIndex((old) => keyOf(old) === keyOf(fresh));
    const [old] = at < 0 ? [] : unused.splice(at, 1);
    if (!old?.cloneNode().isEqualNode(fresh.cloneNode())) return fresh;
    if (old instanceof Element) update(old, ...fresh.childNodes);
    return old;
  });
  for (const old of [...parent.childNodes]) if (!wanted.includes(old)) old.remove();
  wanted.forEach((node, i) => {
    // Moving a node would unselect it, so those before it make way instead.
    if (node.parentNode === parent && getSelection()?.containsNode(node, true))
      while (parent.childNodes[i] !== node) parent.childNodes[i]?.remove();
    else if (parent.childNodes[i] !== node) parent.insertBefore(node, parent.childNodes[i] ?? null);
  });
}

/** @type {(id: string, handle: (field: (name: string) => string, form: HTMLFormElement) => void) => void} */
export function onSubmit(id, handle) {
  const form = /** @type {HTMLFormElement} */ (part(id));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    handle((name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name)).value, form);
  });
}

/** @param {string} name */
export const words = (name) => name.replaceAll('_', ' ');

/** An op id as ERA.OFFSET, which is how the command line shows it. @type {Format} */
export const opId = (id) => `${Math.floor(id / 2 ** 29)}.${String(id % 2 ** 29).padStart(9, '0')}`;

/** @param {string} text */
export const code = (text) => element('code', '', text);

/** @param {number} share from 0 to 1 */
export function bar(share) {
  const node = element('span', 'bar');
  node.style.setProperty('--share', `${100 * Math.min(1, share)}%`);
  return node;
}

/**
 * A heading that starts with `#` marks a column of numbers.
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {string} whenEmpty
 */
export function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return element('p', 'muted', whenEmpty);
  const titles = headings.map((heading) => heading.replace(/^#/, ''));
  /** @type {(tag: string, contents: Child[]) => Node} */
  const row = (tag, contents) => {
    const cells = contents.map((content, i) => {
      const cell = element(tag, headings[i]?.[0] === '#' ? 'number' : '', content);
      cell.dataset.title = titles[i];
      return cell;
    });
    return element('tr', '', ...cells);
  };
  return element('table', '', row('th', titles), ...rows.map((cells) => row('td', cells)));
}

const rounded = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

/** @type {Format} */
export const count = (value) => Math.round(value).toLocaleString('en');

/** @type {Format} */
export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${rounded.format(value / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

/** @type {Format} */
export function duration(ms) {
  if (ms < 1000) return `${rounded.format(ms < 10 ? Math.round(ms * 10) / 10 : Math.round(ms))} ms`;
  if (ms < 90e3) return `${rounded.format(Math.round(ms / 100) / 10)} s`;
  if (ms < 90 * 60e3) return `${Math.round(ms / 60e3)} min`;
  return ms < 48 * 3600e3 ? `${Math.round(ms / 3600e3)} h` : `${Math.round(ms / 86400e3)} d`;
}

/** @type {(format: Format, value: number | null | undefined) => string} */
export const known = (format, value) => (typeof value === 'number' ? format(value) : '–');

/** @type {(className: string, outline: string) => SVGElement} */
function path(className, outline) {
  const node = document.createElementNS('http://www.w3.org/2000/svg', 'path');
  node.setAttribute('class', className);
  node.setAttribute('d', outline);
  return node;
}

/** The least of 2, 4, 6, 10, 20... that is at least `value`, so that half of it is round too. @param {number} value */
function ceiling(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * ([1, 2, 4, 6].find((step) => step * decade >= value) ?? 10);
}

/**
 * A chart of one or two series with one value a second, newest last. Pointing at it reads off the past.
 * @param {string} title
 * @param {Format} format
 * @param {string[]} labels
 */
export function chart(title, format, labels) {
  const readings = element('div', 'readings');
  const plot = document.createElementNS('http://www.w3.org/2000/svg', 'svg');
  const [axis, scale] = [element('div', 'axis'), element('div', 'scale')];
  plot.setAttribute('viewBox', '0 0 1000 100');
  plot.setAttribute('preserveAspectRatio', 'none');
  /** @type {(number | null)[][]} */
  let series = [];
  /** How far left of "now" the pointer is, from 0 to 1. @type {number | null} */
  let pointer = null;
  /** How old the newest value is, in seconds, once it no longer counts as "now". */
  let delay = 0;

  function draw() {
    const last = (series[0]?.length ?? 0) - 1;
    const span = Math.max(30, last);
    const age = Math.round((pointer ?? 0) * span);
    const top = ceiling(Math.max(2, ...series.flat().map((value) => value ?? 0)));
    /** @param {number} i */
    const x = (i) => 1000 * (1 - (last - i) / span);
    plot.replaceChildren(path('grid', 'M0 0H1000M0 50H1000M0 100H1000'));
    readings.replaceChildren();
    series.forEach((values, nth) => {
      const colour = nth === 0 ? 'first' : 'second';
      // A value that is not known is a gap in the line.
      /** @type {number[][][]} */
      const runs = [[]];
      values.forEach((value, i) => {
        if (value === null) runs.push([]);
        else runs.at(-1)?.push([x(i), 100 - (100 * value) / top]);
      });
      for (const points of runs.filter((run) => run.length > 0)) {
        const trace = `M${points.join('L')}`;
        plot.append(
          path(`area ${colour}`, `${trace}V100H${points[0]?.[0]}Z`),
          path(`trace ${colour}`, trace),
        );
      }
      const reading = element('b', colour, known(format, values[last - age]));
      readings.append(element('span', '', reading, element('small', '', labels[nth] ?? '')));
    });
    if (pointer !== null) plot.append(path('cursor', `M${x(last - age)} 0V100`));
    const times = [span + delay, age + delay].map((seconds) =>
      seconds ? `${duration(seconds * 1000)} ago` : 'now',
    );
    axis.replaceChildren(...times.map((text) => element('span', '', text)));
    scale.replaceChildren(...[format(top), format(top / 2), '0'].map((text) => element('span', '', text)));
  }

  plot.addEventListener('pointermove', (event) => {
    const box = plot.getBoundingClientRect();
    pointer = (box.right - event.clientX) / box.width;
    draw();
  });
  plot.addEventListener('pointerleave', () => {
    pointer = null;
    draw();
  });
  return {
    node: element(
      'figure',
      'card',
      element('h2', '', title),
      readings,
      element('div', 'plot', scale, plot, axis),
    ),
    /** @param {(number | null)[][]} newSeries */
    update: (newSeries) => {
      [series, delay] = [newSeries, 0];
      draw();
    },
    /** @param {number} ms */
    setAge: (ms) => {
      delay = Math.round(ms / 1000);
      draw();
    },
  };
}
