// A picture of the map as a person would see it: tap where to stand, then what to look at.

import { describeError } from "../api.js";
import { createButton, createElement, createHint, createStack } from "../dom.js";
import { formatClock } from "../format.js";
import { readPixel } from "../plan_data.js";
import { state, updateState, watchState } from "../store.js";
import { createTask } from "../tasks.js";
import { fetchVersionedJson } from "../versions.js";

const EYE_HEIGHT_M = 1.6;
const MAX_HEADROOM_SHARE = 0.8;
const TURN_RAD = 0.5;
const MAX_PITCH_RAD = 1.55;
const REFRESH_INTERVAL_MS = 3000;
const TURNS = { Left: [1, 0], Up: [0, 0.6], Down: [0, -0.6], Right: [-1, 0] };

function findEye({ floor, position: [x, y, z] }) {
  const headroomM = state.plan?.floor === floor && readPixel(state.plan, [x, y]).headroomM;
  return [x, y, z + Math.min(EYE_HEIGHT_M, MAX_HEADROOM_SHARE * headroomM || Infinity)];
}

function turnCamera([yawSteps, pitchSteps]) {
  const { position, lookAt } = state.camera;
  const [x, y, z] = lookAt.map((value, axis) => value - position[axis]);
  const yaw = Math.atan2(y, x) + yawSteps * TURN_RAD;
  const turnedPitch = Math.atan2(z, Math.hypot(x, y)) + pitchSteps * TURN_RAD;
  const pitch = Math.min(Math.max(turnedPitch, -MAX_PITCH_RAD), MAX_PITCH_RAD);
  const direction = [Math.cos(yaw), Math.sin(yaw), Math.tan(pitch)];
  const scale = Math.hypot(x, y, z) * Math.cos(pitch);
  const turned = position.map((value, axis) => value + scale * direction[axis]);
  updateState({ camera: { ...state.camera, lookAt: turned } });
}

export class PictureTool {
  label = "Picture";
  #hint = createHint("");
  #image = createElement("img", { id: "picture", alt: "The map from the chosen position" });
  #controls;
  /** The camera, and the tiles in view with their sequences, of the last request. */
  #shown = {};

  constructor() {
    this.#image.onclick = () => this.#image.classList.toggle("enlarged");
    const createRow = (...buttons) => createElement("div", { className: "choice" }, ...buttons);
    const savePicture = () =>
      createElement("a", { href: this.#image.src, download: "picture.jpg" }).click();
    const turnButtons = Object.entries(TURNS).map(([label, steps]) =>
      createButton(label, () => turnCamera(steps)),
    );
    this.#controls = createStack(
      createRow(...turnButtons),
      createRow(
        createButton("New position", () => updateState({ camera: null })),
        createButton("Save picture", savePicture),
      ),
    );
    this.panel = createStack(this.#image, this.#hint, this.#controls);
    const loadPicture = createTask(() => this.#loadPicture());
    watchState(["floor"], () => state.camera?.lookAt && updateState({ camera: null }));
    watchState(["camera", "tool"], loadPicture);
    watchState(["status"], createTask(loadPicture, state.layout.is_live ? REFRESH_INTERVAL_MS : 0));
  }

  handlePick(point) {
    const camera = state.camera
      ? { ...state.camera, lookAt: point.position }
      : { floor: point.floor, position: findEye(point) };
    updateState({ camera });
  }

  async #loadPicture() {
    const { camera, status } = state;
    if (!camera?.lookAt) {
      this.#image.hidden = this.#controls.hidden = true;
      this.#hint.textContent = camera ? "Tap what to look at." : "Tap where to stand.";
      return;
    }
    const isChanged = (tile) => status.tile_sequences[tile] !== this.#shown.sequences[tile];
    const isCurrent = camera === this.#shown.camera && !this.#shown.tiles.some(isChanged);
    if (state.tool !== "picture" || isCurrent) return;
    if (camera !== this.#shown.camera) this.#hint.textContent = "Rendering…";
    this.#controls.hidden = false;
    try {
      const query = { position: camera.position, look_at: camera.lookAt, width: 800, height: 600 };
      const { t, tiles, jpeg } = await fetchVersionedJson("picture", { query });
      Object.assign(this.#image, { src: `data:image/jpeg;base64,${jpeg}`, hidden: false });
      this.#hint.textContent = `At ${formatClock(t)}. Dark blue is not mapped. Tap it to enlarge.`;
      this.#shown = { camera, tiles, sequences: status.tile_sequences };
    } catch (error) {
      this.#image.hidden = camera !== this.#shown.camera;
      this.#hint.textContent = `No new picture: ${describeError(error)}.`;
    }
  }
}
