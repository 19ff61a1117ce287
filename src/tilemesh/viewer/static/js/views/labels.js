// Positions labels next to their points so that they cover neither each other nor a route.

import { drawLine } from "./symbols.js";

/** A narrower canvas has small labels. */
const SMALL_CANVAS_PX = 500;
const GAPS_PX = [16, 42, 68, 110, 160];
const DIRECTIONS = [
  [0, -1],
  [0, 1],
  [1, 0],
  [-1, 0],
  [1, -1],
  [-1, -1],
  [1, 1],
  [-1, 1],
];
const RESERVED_RADIUS_PX = 8;
/** A zoomed segment can be far longer than the canvas. */
const MAX_SEGMENT_POINT_COUNT = 64;

function overlapsBox(a, b) {
  return (
    Math.abs(a.x - b.x) < (a.width + b.width) / 2 && Math.abs(a.y - b.y) < (a.height + b.height) / 2
  );
}

export class LabelLayer {
  #context;
  #labels = [];
  #occupied = [];
  #fontPx;

  constructor(context) {
    this.#context = context;
    this.#fontPx = context.canvas.clientWidth < SMALL_CANVAS_PX ? 11 : 15;
  }

  /** Keeps labels off `point`. */
  reservePoint([x, y]) {
    this.#occupied.push({ x, y, width: 2 * RESERVED_RADIUS_PX, height: 2 * RESERVED_RADIUS_PX });
  }

  /** Keeps labels off the whole line through `points`, however far apart they are. */
  reservePath(points) {
    points.forEach(([x, y], index) => {
      const [nextX, nextY] = points[index + 1] ?? [x, y];
      const stepCount = Math.hypot(nextX - x, nextY - y) / (2 * RESERVED_RADIUS_PX);
      const count = Math.min(Math.max(1, Math.ceil(stepCount)), MAX_SEGMENT_POINT_COUNT);
      for (let step = 0; step < count; step++) {
        this.reservePoint([x + ((nextX - x) * step) / count, y + ((nextY - y) * step) / count]);
      }
    });
  }

  addLabel(point, text, color) {
    const { clientWidth, clientHeight } = this.#context.canvas;
    if (point[0] < 0 || point[0] > clientWidth || point[1] < 0 || point[1] > clientHeight) return;
    this.reservePoint(point);
    this.#labels.push({ point, text, color });
  }

  drawLabels() {
    const context = this.#context;
    Object.assign(context, {
      font: `bold ${this.#fontPx}px system-ui, sans-serif`,
      textAlign: "center",
      textBaseline: "middle",
    });
    const boxes = this.#labels.map(({ point, text }) =>
      this.#positionBox(point, context.measureText(text).width + this.#fontPx),
    );
    this.#labels.forEach(({ point, color }, index) => {
      const { x, y } = boxes[index];
      const share = RESERVED_RADIUS_PX / Math.hypot(x - point[0], y - point[1]);
      drawLine(
        context,
        [
          [point[0] + (x - point[0]) * share, point[1] + (y - point[1]) * share],
          [x, y],
        ],
        color,
        2,
      );
    });
    this.#labels.forEach(({ text, color }, index) => {
      const { x, y, width, height } = boxes[index];
      context.beginPath();
      context.roundRect(x - width / 2, y - height / 2, width, height, 6);
      Object.assign(context, { fillStyle: color, strokeStyle: "#fff", lineWidth: 1.5 });
      context.fill();
      context.stroke();
      context.fillStyle = "#fff";
      context.fillText(text, x, y + 1);
    });
  }

  #positionBox(point, width) {
    const { clientWidth, clientHeight } = this.#context.canvas;
    const height = 1.6 * this.#fontPx;
    const candidates = GAPS_PX.flatMap((gap) =>
      DIRECTIONS.map(([dx, dy]) => ({
        x: point[0] + dx * (gap + width / 2),
        y: point[1] + dy * (gap + height / 2),
        width,
        height,
      })),
    );
    const visible = candidates.filter(
      (box) =>
        Math.abs(2 * box.x - clientWidth) <= clientWidth - width &&
        Math.abs(2 * box.y - clientHeight) <= clientHeight - height,
    );
    const countOverlaps = (box) => this.#occupied.filter((other) => overlapsBox(box, other)).length;
    const counts = visible.map(countOverlaps);
    this.#occupied.push(visible[counts.indexOf(Math.min(...counts))] ?? candidates[0]);
    return this.#occupied.at(-1);
  }
}
