// The floor plan from above, with x to the right and y up.

import {
  findColumn,
  getColumnCount,
  getGridSize,
  getTileOrigin,
  listColumnTiles,
} from "../grid.js";
import { formatDuration } from "../format.js";
import { formatVersion, getStateName, listOlderSquares } from "../observation.js";
import { findDeckSide, isDeckPlan, isUnverified, readPixel } from "../plan_data.js";
import { state } from "../store.js";
import { createFrameTask } from "../tasks.js";
import { beginDrawing } from "./canvas.js";
import { FloorPhoto } from "./floor_photo.js";
import {
  AGE_BANDS,
  CUT_OFF_TINT,
  HEADROOM_BANDS,
  SEARCH_STYLES,
  TRUST_STYLES,
  UNCERTAINTY_BANDS,
  createHatch,
  getPlanStyle,
  getSpace,
  parseColor,
} from "./palette.js";
import {
  OPENING_COLOR,
  TEXT_COLOR,
  drawLine,
  drawOpening,
  drawStairs,
  drawText,
  drawUnseenSpace,
  measureText,
} from "./symbols.js";

const MARGIN_PX = 12;
/** Keeps the plan clear of the zoom buttons, on a canvas of at least WIDE_CANVAS_PX. */
const WIDE_MARGIN_PX = 76;
const WIDE_CANVAS_PX = 600;
/** Under the colours of tiles the plan is grey, so that they look as they do in the legend. */
const TILE_BACKDROP = { blocked: "#1b2028", hole: "#1b2028" };
/** The alpha of the spaces that are drawn under the photograph, and over it. */
const PHOTO_ALPHAS = { underPhoto: { blocked: 255, hole: 255 }, photo: { hole: 130 } };
/** In these, the colour of unverified floor is multiplied by the layout's tint. */
const UNVERIFIED_VIEWS = ["access", "headroom"];
const MAX_ZOOM = 24;
const MIN_LABELLED_TILE_PX = 30;
const MIN_DETAILED_TILE_PX = 48;

function getTrustStyle(tiles) {
  if (!tiles.length) return null;
  const { t, tile_observed_s: timesS, tile_versions: versions } = state.status;
  const names = tiles.map(getStateName);
  const name = Object.keys(TRUST_STYLES).find((key) => names.includes(key));
  const [oldest] = tiles.filter((n) => timesS[n] !== null).sort((a, b) => timesS[a] - timesS[b]);
  if (oldest === undefined) return name ? TRUST_STYLES[name] : { color: AGE_BANDS[0].color };
  const getAge = (observedS) => (observedS ? Math.max(0, t - observedS) : Infinity);
  const getColor = (ageS) =>
    name && name !== "unmapped"
      ? TRUST_STYLES[name].color
      : AGE_BANDS.find(({ maximumS }) => ageS <= maximumS).color;
  const [ageS, markS] = [getAge(timesS[oldest]), state.status.priority_region?.t ?? 0];
  return {
    color: getColor(ageS),
    squares: [...listOlderSquares(tiles)]
      .filter(({ floor, observedS }) => floor === state.floor && getAge(observedS) > ageS)
      .map((square) => ({ ...square, color: getColor(getAge(square.observedS)) }))
      .filter((square) => square.color !== getColor(ageS) || square.observedS < markS),
    text: ageS < Infinity ? formatDuration(ageS) : "?",
    detail: `v${formatVersion(versions[oldest])}`,
  };
}

function getUncertaintyStyle(tiles) {
  const metres = Math.max(0, ...tiles.map((tile) => state.status.tile_uncertainties_m[tile]));
  const { color } = UNCERTAINTY_BANDS.find((band) => metres <= band.maximumM);
  return metres ? { color, text: `±${metres}` } : null;
}

/** By view, the function that returns the {color, text} of a column of tiles, or null. */
const TILE_STYLES = { trust: getTrustStyle, uncertainty: getUncertaintyStyle };

/** Returns the plan as an image in which unknown space is transparent. */
function renderPlan(plan, view) {
  const image = new ImageData(plan.width, plan.height);
  const getColor = (entry) =>
    view in TILE_STYLES ? (TILE_BACKDROP[entry.name] ?? "#ffffff") : entry.color;
  const colors = new Map(
    state.layout.legend.map((entry) => [entry.space, parseColor(getColor(entry))]),
  );
  const bands = HEADROOM_BANDS.map((band) => ({ ...band, color: parseColor(band.color) }));
  const searchColors = SEARCH_STYLES.map((style) => parseColor(style.color));
  const getAlpha = (name) => (PHOTO_ALPHAS[view] ? (PHOTO_ALPHAS[view][name] ?? 0) : 255);
  const alphas = new Map(state.layout.legend.map(({ space, name }) => [space, getAlpha(name)]));
  const tint = parseColor(state.layout.unverified_color);
  const unknown = getSpace("unknown").space;
  plan.spaces.forEach((space, index) => {
    if (space === unknown) return;
    const band =
      view === "headroom" && bands.find((entry) => plan.headroom_dm[index] >= entry.minimumDm);
    const plainColor = band ? band.color : colors.get(space);
    const isSearchable = view === "search" && plan.headroom_dm[index] > 0;
    const color = isSearchable ? searchColors[plan.searched[index]] : plainColor;
    const isTinted = UNVERIFIED_VIEWS.includes(view) && isUnverified(plan, index);
    image.data.set(isTinted ? color.map((value, i) => (value * tint[i]) / 255) : color, 4 * index);
    image.data[4 * index + 3] = alphas.get(space);
  });
  const canvas = new OffscreenCanvas(plan.width, plan.height);
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

export class PlanView {
  #center;
  #zoom;
  #rendered = {};
  #photo = new FloorPhoto(createFrameTask(() => state.view === "photo" && this.drawView()));

  constructor(canvas) {
    this.canvas = canvas;
    this.fitView();
  }

  get #pixelsPerMetre() {
    const [width, depth] = getGridSize();
    const { clientWidth, clientHeight } = this.canvas;
    const fit = Math.min(
      (clientWidth - 2 * (clientWidth < WIDE_CANVAS_PX ? MARGIN_PX : WIDE_MARGIN_PX)) / width,
      (clientHeight - 2 * MARGIN_PX) / depth,
    );
    return this.#zoom * Math.max(fit, 0.1);
  }

  fitView() {
    this.#center = [0, 1].map((axis) => state.layout.origin[axis] + getGridSize()[axis] / 2);
    this.#zoom = 1;
  }

  centerView([x, y]) {
    this.#center = [x, y];
  }

  dragView([dx, dy]) {
    const moved = [
      this.#center[0] - dx / this.#pixelsPerMetre,
      this.#center[1] + dy / this.#pixelsPerMetre,
    ];
    this.#center = moved.map((value, axis) => {
      const low = state.layout.origin[axis];
      return Math.min(Math.max(value, low), low + getGridSize()[axis]);
    });
  }

  zoomView(factor, point) {
    const anchor = this.#unprojectPoint(point);
    this.#zoom = Math.min(Math.max(this.#zoom * factor, 0.5), MAX_ZOOM);
    this.dragView(this.projectPoint(anchor).map((value, axis) => point[axis] - value));
  }

  isFloorShown(floor) {
    return floor === state.floor;
  }

  projectPoint([x, y]) {
    const scale = this.#pixelsPerMetre;
    return [
      this.canvas.clientWidth / 2 + (x - this.#center[0]) * scale,
      this.canvas.clientHeight / 2 - (y - this.#center[1]) * scale,
    ];
  }

  #unprojectPoint([left, top]) {
    const scale = this.#pixelsPerMetre;
    return [
      this.#center[0] + (left - this.canvas.clientWidth / 2) / scale,
      this.#center[1] - (top - this.canvas.clientHeight / 2) / scale,
    ];
  }

  /** Returns {floor, position} on the walking surface under `point`, or null off the map. */
  pickPoint(point) {
    const position = this.#unprojectPoint(point);
    if (!state.plan || findColumn(position) === null) return null;
    const { z } = readPixel(state.plan, position);
    return { floor: state.floor, position: [...position, z], hasHeight: isDeckPlan(state.plan) };
  }

  drawView() {
    const context = beginDrawing(this.canvas);
    context.fillStyle = "#565d68";
    context.fillRect(0, 0, this.canvas.clientWidth, this.canvas.clientHeight);
    const [left, top, width, height] = this.#projectBox(state.layout.origin, getGridSize());
    context.fillStyle = createHatch(context);
    context.fillRect(left, top, width, height);
    if (state.plan) {
      context.save();
      context.transform(1, 0, 0, -1, left, top + height);
      const photo = isDeckPlan(state.plan) ? null : this.#photo.getImage();
      const backdrop = state.view === "photo" ? [this.#getImage("underPhoto"), photo] : [];
      for (const image of [...backdrop, this.#getImage(getPlanStyle())].filter(Boolean)) {
        context.imageSmoothingEnabled = image === photo;
        context.drawImage(image, 0, 0, width, height);
      }
      context.restore();
    }
    if (state.plan && state.view === "access") {
      const projectLine = (line) => line.map((point) => this.projectPoint(point));
      drawStairs(context, state.plan.stair_lines.map(projectLine));
    }
    if (state.status) this.#drawTiles(context);
    this.#drawOpenings(context);
    this.#drawScale(context);
  }

  #getImage(view) {
    if (this.#rendered.plan !== state.plan) this.#rendered = { plan: state.plan };
    return (this.#rendered[view] ??= renderPlan(state.plan, view));
  }

  #projectBox([x, y], [width, depth]) {
    const [left, top] = this.projectPoint([x, y + depth]).map(Math.round);
    const [right, bottom] = this.projectPoint([x + width, y]).map(Math.round);
    return [left, top, right - left, bottom - top];
  }

  #drawTiles(context) {
    const cutOffTiles = new Set(state.status.cut_off_tiles);
    for (let column = 0; column < getColumnCount(); column++) {
      const tiles = listColumnTiles(column, state.floor);
      const box = this.#projectBox(getTileOrigin(column), state.layout.tile_size_m);
      if (state.view in TILE_STYLES) {
        this.#drawTile(context, TILE_STYLES[state.view](tiles), box);
      } else if (tiles.some((tile) => cutOffTiles.has(tile))) {
        context.fillStyle = CUT_OFF_TINT;
        context.fillRect(...box);
      }
    }
  }

  #drawTile(context, style, [left, top, width, height]) {
    if (!style) return;
    Object.assign(context, { fillStyle: style.color, strokeStyle: "#12161c66", lineWidth: 1 });
    context.fillRect(left, top, width, height);
    context.strokeRect(left, top, width, height);
    for (const { corner, sideM, color } of style.squares ?? []) {
      const box = this.#projectBox(corner, [sideM, sideM]);
      context.fillStyle = color;
      context.fillRect(...box);
      context.strokeRect(...box);
    }
    if (width < MIN_LABELLED_TILE_PX || !style.text) return;
    if (measureText(context, style.text, 13) > width) return; // Neighbours would read as one.
    const [x, y] = [left + width / 2, top + height / 2];
    const hasDetail = style.detail && width >= MIN_DETAILED_TILE_PX;
    drawText(context, [x, hasDetail ? y - 8 : y], style.text, 13);
    if (hasDetail) drawText(context, [x, y + 9], style.detail, 11);
  }

  #drawOpenings(context) {
    const sidePx = Math.min(Math.max(this.#pixelsPerMetre / 3, 3), 8);
    for (const { position, outline } of state.progress?.[state.floor].openings ?? []) {
      if (findDeckSide({ floor: state.floor, position })) continue;
      context.fillStyle = OPENING_COLOR;
      for (const [x, y] of outline.map((point) => this.projectPoint(point))) {
        context.fillRect(x - sidePx / 2, y - sidePx / 2, sidePx, sidePx);
      }
      drawOpening(context, this.projectPoint(position));
    }
    for (const { position, has_opening } of state.progress?.[state.floor].unseen_spaces ?? []) {
      if (has_opening || findDeckSide({ floor: state.floor, position })) continue;
      drawUnseenSpace(context, this.projectPoint(position));
    }
  }

  #drawScale(context) {
    const lengthM =
      [50, 20, 10, 5, 2, 1, 0.5].find((length) => length * this.#pixelsPerMetre <= 90) ?? 0.1;
    const [left, right, y] = [
      10,
      10 + lengthM * this.#pixelsPerMetre,
      this.canvas.clientHeight - 12,
    ];
    drawLine(
      context,
      [
        [left, y - 7],
        [left, y],
        [right, y],
        [right, y - 7],
      ],
      TEXT_COLOR,
      3,
    );
    drawText(context, [(left + right) / 2, y - 18], `${lengthM} m`, 15);
  }
}
