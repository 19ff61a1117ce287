// The coloured surface in 3D, cut open above the selected floor.

import { findColumn, findFloor, getColumnCount, getGridSize } from "../grid.js";
import { state, watchState } from "../store.js";
import { createFrameTask, createTask } from "../tasks.js";
import { Camera } from "./camera.js";
import { resizeCanvas } from "./canvas.js";
import { getSpace, parseColor } from "./palette.js";
import { Renderer } from "./renderer.js";
import { SurfaceCache } from "./surface_cache.js";

/** An isolated floor is shown from this far below its level, as in its plan. */
const DESCENT_M = 1.5;
const MASK_HEIGHT_M = 0.25;
const MAX_PIXEL_RATIO = 2;

function getClipRange() {
  const levelM = state.layout.floors[state.floor].level_m;
  const bottomM = state.isIsolated ? levelM - DESCENT_M : state.layout.origin[2] - 1;
  return [bottomM, levelM + state.cutHeightM];
}

/** Returns the tiles within the clip range, the highest first. */
function listShownTiles() {
  const { origin, tile_size_m: size, tile_shape: shape } = state.layout;
  const [low, high] = getClipRange().map((z) => Math.floor((z - origin[2]) / size[2]));
  const first = Math.max(low, 0) * getColumnCount();
  const stop = Math.min(high + 1, shape[2]) * getColumnCount();
  return Array.from({ length: Math.max(stop - first, 0) }, (_, index) => stop - 1 - index);
}

/** Returns the texture that marks unknown space and holes, as the fragment shader reads it. */
function renderMask(plan) {
  const pixels = new Uint8Array(4 * plan.spaces.length);
  for (const [name, alpha] of Object.entries({ unknown: 128, hole: 255 })) {
    const { space, color } = getSpace(name);
    const texel = [...parseColor(color), alpha];
    plan.spaces.forEach((value, index) => value === space && pixels.set(texel, 4 * index));
  }
  return pixels;
}

export class SceneView {
  #camera = new Camera();
  #renderer;
  #surfaces;
  #maskPlan = null;
  #drawnKey = null;

  constructor(canvas) {
    this.canvas = canvas;
    this.#createResources();
    this.fitView();
    const redraw = createFrameTask(() => {
      this.#drawnKey = null;
      if (state.view === "scene") this.drawView();
    });
    const loadSurfaces = createTask(async () => {
      while (
        state.view === "scene" &&
        state.status &&
        (await this.#surfaces.loadBatch(listShownTiles()))
      ) {
        redraw();
      }
    });
    watchState(["status", "view", "floor", "isIsolated", "cutHeightM"], loadSurfaces);
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    canvas.addEventListener("webglcontextrestored", () => {
      this.#createResources();
      loadSurfaces();
    });
  }

  #createResources() {
    this.#renderer = new Renderer(this.canvas);
    this.#surfaces = new SurfaceCache(this.#renderer);
    this.#maskPlan = null;
  }

  fitView() {
    const size = getGridSize();
    const aspect = this.canvas.clientWidth / this.canvas.clientHeight;
    Object.assign(this.#camera, {
      target: state.layout.origin.map((value, axis) => value + size[axis] / 2),
      distance: Math.hypot(size[0], size[1]) * Math.max(1.1, 1.3 / aspect),
      yaw: -0.45,
      pitch: 0.75,
    });
  }

  dragView(offset, isSecondary) {
    if (isSecondary) this.#camera.panTarget(offset, this.canvas.clientHeight);
    else this.#camera.orbitTarget(offset);
  }

  zoomView(factor) {
    const limitM = 5 * Math.hypot(...getGridSize());
    this.#camera.distance = Math.min(Math.max(this.#camera.distance / factor, 1), limitM);
  }

  isFloorShown(floor) {
    return state.isIsolated ? floor === state.floor : floor <= state.floor;
  }

  projectPoint(position) {
    return this.#camera.projectPoint(position, this.canvas.clientWidth, this.canvas.clientHeight);
  }

  /** Returns {floor, position} of the surface under `point`, or null if there is none. */
  pickPoint(point) {
    const rangeM = this.#renderer.pickRange(this.#createFrame(), point);
    const position = this.#camera.unprojectPoint(
      point,
      this.canvas.clientWidth,
      this.canvas.clientHeight,
      rangeM,
    );
    return rangeM && findColumn(position) !== null
      ? { floor: findFloor(position[2]), position }
      : null;
  }

  /** Draws only if the image would change, since the status changes several times a second. */
  drawView() {
    resizeCanvas(this.canvas, Math.min(devicePixelRatio, MAX_PIXEL_RATIO));
    const frame = this.#createFrame();
    const key = JSON.stringify([{ ...frame, meshes: null }, this.canvas.width, this.canvas.height]);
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
  }

  #createFrame() {
    const { origin, floors } = state.layout;
    const size = getGridSize();
    const [bottomM, topM] = getClipRange();
    const levelM = floors[state.floor].level_m;
    const extentM = state.isIsolated ? 0 : levelM - floors[0].level_m;
    // Aiming below the middle compensates for perspective, which enlarges the near edge.
    this.#camera.target[2] = levelM - extentM / 2 - this.#camera.distance / 15;
    const farM = 2 * (this.#camera.distance + Math.hypot(...size));
    return {
      worldToClip: this.#camera.getMatrix(this.canvas.width / this.canvas.height, farM),
      eye: this.#camera.getFrame().eye,
      clipMinimum: [origin[0] - 1, origin[1] + (state.cutDepthM || -1), bottomM],
      clipMaximumZ: topM,
      maskBox: [origin[0], origin[1], size[0], size[1]],
      maskZ: levelM + MASK_HEIGHT_M,
      meshes: this.#surfaces.listMeshes(listShownTiles()),
    };
  }
}
