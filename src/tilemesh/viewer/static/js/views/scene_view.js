// The coloured surface in 3D, cut open above the selected floor.

import {
  TileState,
  findColumn,
  getColumnCount,
  getGridSize,
  getTileIndex,
  getTileOrigin,
  listTilesBetween,
} from "../grid.js";
import { findPointFloor, getPlanLevel } from "../plan_data.js";
import { state, updateState, watchState } from "../store.js";
import { createFrameTask, createTask } from "../tasks.js";
import { Camera, getFocalPixels } from "./camera.js";
import { resizeCanvas } from "./canvas.js";
import { CUT_OFF_TINT, getSpace, parseColor } from "./palette.js";
import { Renderer } from "./renderer.js";
import { MaskPattern } from "./shaders.js";
import { BATCH_TILE_COUNT, TileCache } from "./tile_cache.js";

/** An isolated floor is shown from this far below its level, as in its plan. */
const DESCENT_M = 1.5;
const MASK_HEIGHT_M = 0.25;
const MAX_PIXEL_RATIO = 2;
const STALE_TINT = [...parseColor(CUT_OFF_TINT).map((value) => value / 255), 0.4];
/** A zoom toward the horizon aims at most this many camera distances away. */
const MAX_ANCHOR_RANGE = 2;
/** The nearest tiles get textures, of about 100 kB each. The others keep their vertex colours. */
const MAX_TEXTURED_TILE_COUNT = 600;
const MAX_CACHED_TEXTURE_COUNT = 900;
/** A metre below the selected floor counts as this many metres of distance. */
const DEPTH_COST = 5;
/** On a smaller tile, a texel covers less than half a pixel. */
const MIN_TEXTURED_TILE_PX = 28;
/** With more tiles in view, a moving camera shows only the outer ones. */
const MAX_MOVING_TILE_COUNT = 1024;
const SETTLE_DELAY_MS = 400;

function getClipRange() {
  const levelM = getPlanLevel(state.plan);
  const bottomM = state.isIsolated ? levelM - DESCENT_M : state.layout.origin[2] - 1;
  return [bottomM, levelM + state.cutHeightM];
}

function listShownTiles() {
  return listTilesBetween(...getClipRange());
}

function isTileStale(tile) {
  return [TileState.STALE, TileState.UNAVAILABLE].includes(state.status?.tile_states[tile]);
}

/** Returns the texture that marks unknown space and holes. Only the rim of a hole is opaque. */
function renderMask({ spaces, width }) {
  const pixels = new Uint8Array(4 * spaces.length);
  const [unknown, hole] = ["unknown", "hole"].map(getSpace);
  const [unknownColor, holeColor] = [unknown.color, hole.color].map(parseColor);
  spaces.forEach((space, index) => {
    if (space === unknown.space) pixels.set([...unknownColor, MaskPattern.STRIPES], 4 * index);
    if (space !== hole.space) return;
    const isRim = [-width, -1, 1, width].some((offset) => spaces[index + offset] !== space);
    pixels.set([...holeColor, isRim ? MaskPattern.SOLID : MaskPattern.DOTS], 4 * index);
  });
  return pixels;
}

/** Returns `tiles` without those that have others above them and on both sides toward `eye`. */
function selectOuterTiles(tiles, eye) {
  const cutY = state.layout.origin[1] + state.cutDepthM;
  const covering = new Set(tiles.filter((tile) => getTileOrigin(tile)[1] >= cutY));
  const [columns, rows] = state.layout.tile_shape;
  return tiles.filter((tile) => {
    const [[i, j], [x, y]] = [getTileIndex(tile), getTileOrigin(tile)];
    const [di, dj] = [eye[0] > x ? 1 : -1, eye[1] > y ? 1 : -1];
    const isAtBorder = [-1, columns].includes(i + di) || [-1, rows].includes(j + dj);
    const steps = [di, dj * columns, 2 * getColumnCount()];
    return isAtBorder || !steps.every((step) => covering.has(tile + step));
  });
}

function getShownHeights() {
  const [bottomM, topM] = getClipRange();
  return [Math.max(bottomM, state.layout.origin[2]), topM];
}

export class SceneView {
  #camera = new Camera();
  #renderer;
  #surfaces;
  #textures;
  #loadTiles;
  #redraw;
  /** Runs while the camera counts as moving; otherwise null. */
  #settleTimer = null;
  #maskPlan = null;
  #drawnKey = null;
  /** The middle of the heights shown, which the camera follows from floor to floor. */
  #centerZ = 0;

  constructor(canvas) {
    this.canvas = canvas;
    this.#createResources();
    this.fitView();
    this.#redraw = createFrameTask(() => {
      this.#drawnKey = null;
      if (state.view === "scene") this.drawView();
    });
    this.#loadTiles = createTask(async () => {
      while (state.view === "scene" && state.status && (await this.#loadBatches())) this.#redraw();
    });
    watchState(["status", "view", "floor", "isIsolated", "cutHeightM"], this.#loadTiles);
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    canvas.addEventListener("webglcontextrestored", () => {
      this.#createResources();
      this.#loadTiles();
    });
  }

  #createResources() {
    this.#renderer = new Renderer(this.canvas);
    const renderer = this.#renderer;
    const deleteMesh = (mesh) => renderer.deleteMesh(mesh);
    const readColored = (reader) => renderer.createMesh(reader.readMesh());
    const readTextured = (reader) => renderer.createMesh(reader.readMesh(), reader.readImage());
    this.#surfaces = new TileCache("surfaces", readColored, deleteMesh);
    this.#textures = new TileCache("textures", readTextured, deleteMesh);
    this.#maskPlan = null;
  }

  /** Loads some outdated tiles, geometry first, and returns whether there were any. */
  async #loadBatches() {
    const nearTiles = this.#listNearTiles(this.#listVisibleTiles());
    const surfaces = this.#surfaces.listOutdated(listShownTiles());
    const textures = this.#textures.listOutdated(nearTiles);
    updateState({ pendingSurfaceCount: surfaces.length, pendingTextureCount: textures.length });
    await this.#surfaces.loadBatch(surfaces);
    if (surfaces.length <= BATCH_TILE_COUNT) await this.#textures.loadBatch(textures);
    this.#textures.evictEntries(nearTiles, MAX_CACHED_TEXTURE_COUNT);
    return surfaces.length + textures.length > 0;
  }

  /** Returns {tile, distanceM} for the shown tiles in the field of view. */
  #listVisibleTiles() {
    const size = state.layout.tile_size_m;
    const radiusM = 0.6 * Math.hypot(...size);
    const measureSphere = this.#camera.createSphereTest(this.canvas.width / this.canvas.height);
    return listShownTiles()
      .map((tile) => {
        const center = getTileOrigin(tile).map((value, axis) => value + size[axis] / 2);
        return { tile, distanceM: measureSphere(center, radiusM) };
      })
      .filter(({ distanceM }) => distanceM < Infinity);
  }

  /** Returns the tiles to texture. Floors under the selected one are mostly hidden, and come last. */
  #listNearTiles(visibleTiles) {
    const tileM = state.layout.tile_size_m[0];
    const maxDistanceM = (tileM * getFocalPixels(this.canvas.height)) / MIN_TEXTURED_TILE_PX;
    const levelM = state.layout.floors[state.floor].level_m;
    const getDepthM = (tile) => Math.max(levelM - getTileOrigin(tile)[2], 0);
    return visibleTiles
      .filter(({ tile, distanceM }) => distanceM < maxDistanceM && state.status?.tile_versions[tile])
      .map(({ tile, distanceM }) => ({ tile, cost: distanceM + DEPTH_COST * getDepthM(tile) }))
      .sort((a, b) => a.cost - b.cost)
      .slice(0, MAX_TEXTURED_TILE_COUNT)
      .map(({ tile }) => tile);
  }

  fitView() {
    const [x, y] = state.layout.origin;
    const [width, depth] = getGridSize();
    const target = [x + width / 2, y + depth / 2, this.#centerZ];
    Object.assign(this.#camera, { target, yaw: -0.45, pitch: 0.75 });
    this.#followFloor();
    const corners = [x, x + width].flatMap((cornerX) =>
      [y, y + depth].flatMap((cornerY) => getShownHeights().map((z) => [cornerX, cornerY, z])),
    );
    this.#camera.fitPositions(corners, this.canvas.clientWidth / this.canvas.clientHeight);
  }

  centerView([x, y]) {
    this.#camera.target = [x, y, this.#centerZ];
  }

  #followFloor() {
    const { floors } = state.layout;
    const bottom = floors[state.isIsolated ? state.floor : 0];
    const centerZ = (bottom.level_m + floors[state.floor].level_m) / 2;
    this.#camera.target[2] += centerZ - this.#centerZ;
    this.#centerZ = centerZ;
  }

  #recordMotion() {
    clearTimeout(this.#settleTimer);
    this.#settleTimer = setTimeout(() => {
      this.#settleTimer = null;
      this.#redraw();
    }, SETTLE_DELAY_MS);
  }

  dragView(offset, isSecondary) {
    this.#recordMotion();
    if (isSecondary) this.#camera.panTarget(offset, this.canvas.clientHeight);
    else this.#camera.orbitTarget(offset);
  }

  /** Zooms toward the point of the selected floor's plane that lies under `point`. */
  zoomView(factor, point) {
    this.#recordMotion();
    const camera = this.#camera;
    const unprojectRange = (rangeM) =>
      camera.unprojectPoint(point, this.canvas.clientWidth, this.canvas.clientHeight, rangeM);
    const [eyeZ, nextZ] = [0, 1].map((rangeM) => unprojectRange(rangeM)[2]);
    const floorRangeM = (state.layout.floors[state.floor].level_m - eyeZ) / (nextZ - eyeZ);
    const rangeM =
      floorRangeM > 0 ? Math.min(floorRangeM, MAX_ANCHOR_RANGE * camera.distance) : camera.distance;
    const limitM = 10 * Math.hypot(...getGridSize());
    const distance = Math.min(Math.max(camera.distance / factor, 1), limitM);
    camera.scaleDistance(distance / camera.distance, unprojectRange(rangeM));
  }

  isFloorShown(floor) {
    return state.isIsolated ? floor === state.floor : floor <= state.floor;
  }

  projectPoint(position) {
    return this.#camera.projectPoint(position, this.canvas.clientWidth, this.canvas.clientHeight);
  }

  /** Returns {floor, position} of the surface under `point`, or else of a hole, or null. */
  pickPoint(point) {
    const frame = this.#createFrame();
    const rangeM =
      this.#renderer.pickRange(frame, point) ||
      this.#renderer.pickRange({ ...frame, isHoleClosed: true }, point);
    const position = this.#camera.unprojectPoint(
      point,
      this.canvas.clientWidth,
      this.canvas.clientHeight,
      rangeM,
    );
    const minFloor = state.isIsolated ? state.floor : 0;
    return rangeM && findColumn(position) !== null
      ? { floor: Math.max(minFloor, findPointFloor(position)), position, hasHeight: true }
      : null;
  }

  /** Draws only if the image would change, since the status changes several times a second. */
  drawView() {
    resizeCanvas(this.canvas, Math.min(devicePixelRatio, MAX_PIXEL_RATIO));
    const frame = this.#createFrame();
    const uniforms = { ...frame, meshes: null, staleMeshes: listShownTiles().filter(isTileStale) };
    const key = JSON.stringify([uniforms, this.canvas.width, this.canvas.height]);
    const { plan } = state;
    if (key === this.#drawnKey && plan === this.#maskPlan) return;
    if (plan !== this.#maskPlan) {
      this.#renderer.setMask(
        plan ? renderMask(plan) : new Uint8Array(4),
        plan?.width ?? 1,
        plan?.height ?? 1,
      );
    }
    [this.#drawnKey, this.#maskPlan] = [key, plan];
    this.#renderer.drawFrame(frame);
    this.#loadTiles();
  }

  #createFrame() {
    const { origin } = state.layout;
    const size = getGridSize();
    const [bottomM, topM] = getClipRange();
    this.#followFloor();
    const visibleTiles = this.#listVisibleTiles();
    const nearTiles = new Set(this.#listNearTiles(visibleTiles));
    const { eye } = this.#camera.getFrame();
    const hasFaces = (tile) => this.#surfaces.getEntry(tile)?.content.faceBottoms.length;
    let tiles = visibleTiles.map(({ tile }) => tile).filter(hasFaces);
    if (this.#settleTimer && tiles.length > MAX_MOVING_TILE_COUNT) {
      tiles = selectOuterTiles(tiles, eye);
    }
    const getMesh = (tile) => {
      const [colored, textured] = [this.#surfaces.getEntry(tile), this.#textures.getEntry(tile)];
      // With equal versions, a tile cannot go back when it changes between the two meshes.
      const isTextured = nearTiles.has(tile) && textured?.version === colored.version;
      return (isTextured ? textured : colored).content;
    };
    const farM = 2 * (this.#camera.distance + Math.hypot(...size));
    return {
      worldToClip: this.#camera.getMatrix(this.canvas.width / this.canvas.height, farM),
      eye,
      clipMinimum: [origin[0] - 1, origin[1] + (state.cutDepthM || -1), bottomM],
      clipMaximumZ: topM,
      maskBox: [origin[0], origin[1], size[0], size[1]],
      maskZ: getPlanLevel(state.plan) + MASK_HEIGHT_M,
      isHoleClosed: false,
      meshes: tiles.filter((tile) => !isTileStale(tile)).map(getMesh),
      staleMeshes: tiles.filter(isTileStale).map(getMesh),
      staleTint: STALE_TINT,
    };
  }
}
