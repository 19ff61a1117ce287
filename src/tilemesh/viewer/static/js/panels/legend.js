// The legend of the current view, drawn with the same code as the map.

import { createElement, getElement } from "../dom.js";
import { KIND_COLORS, listShownFindings } from "../findings.js";
import { state, watchState } from "../store.js";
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
} from "../views/palette.js";
import {
  drawDot,
  drawDrone,
  drawOpening,
  drawRelay,
  drawStairs,
  drawUnseenSpace,
} from "../views/symbols.js";

const SWATCH_PX = 22;
const FINDING_LABELS = { person: "Possible person", void: "Void" };

function createEntry(label, draw) {
  const canvas = createElement("canvas", { width: 2 * SWATCH_PX, height: 2 * SWATCH_PX });
  const context = canvas.getContext("2d");
  context.scale(2, 2);
  draw(context);
  return createElement("li", {}, canvas, label);
}

/** With `tint`, half of the swatch has the colour of the same floor if it is not verified. */
function createAreaEntry({ name, label, color, tint }) {
  return createEntry(label, (context) => {
    context.fillStyle = name === "unknown" ? createHatch(context) : color;
    context.fillRect(0, 0, SWATCH_PX, SWATCH_PX);
    if (tint) {
      Object.assign(context, { fillStyle: tint, globalCompositeOperation: "multiply" });
      context.fillRect(SWATCH_PX / 2, 0, SWATCH_PX / 2, SWATCH_PX);
    }
    context.strokeRect(0.5, 0.5, SWATCH_PX - 1, SWATCH_PX - 1);
  });
}

function listAreas() {
  const cutOff = { label: "Cut off", color: CUT_OFF_TINT };
  const unverified = { label: state.layout.unverified_label, color: state.layout.unverified_color };
  const backdrop = [{ ...getSpace("blocked"), label: "Blocked or hole" }, getSpace("unknown")];
  const spaces = state.layout.legend.map((entry) =>
    ["slope", "low"].includes(entry.name) ? { ...entry, tint: unverified.color } : entry,
  );
  const darker = { ...unverified, label: `${unverified.label} (darker)` };
  return {
    access: [...spaces.toSpliced(1, 0, darker), cutOff],
    headroom: [
      ...HEADROOM_BANDS,
      { ...unverified, label: "Darker: not verified" },
      ...["hole", "blocked", "unknown"].map(getSpace),
      cutOff,
    ],
    trust: [...AGE_BANDS, ...Object.values(TRUST_STYLES), ...backdrop],
    uncertainty: [...UNCERTAINTY_BANDS, ...backdrop],
    search: [...SEARCH_STYLES, ...["hole", "blocked", "unknown"].map(getSpace), cutOff],
    photo: [...["hole", "blocked", "unknown"].map(getSpace), cutOff],
    scene: [
      { label: "Surface (grey at first)", color: "#b9bcc0" },
      ...["hole", "unknown"].map(getSpace),
      { ...cutOff, label: "Stale or cut off" },
    ],
  }[getPlanStyle()];
}

export function startLegend() {
  const center = [SWATCH_PX / 2, SWATCH_PX / 2];
  const opening = createEntry("Unexplored opening", (context) => drawOpening(context, center));
  const space = createEntry("Unseen space", (context) => drawUnseenSpace(context, center));
  const treads = [3, 8, 13, 18].map((y) => [3, 19].map((x) => [x, y]));
  const stairs = createEntry(state.layout.stairs_label, (context) => drawStairs(context, treads));
  const claim = createElement("li", { className: "claim" }, state.layout.verification_claim);
  watchState(["view", "tool", "findings"], () => {
    const kinds = new Set(listShownFindings().map(({ kind }) => kind));
    const findings = [...kinds].map((kind) =>
      createEntry(FINDING_LABELS[kind], (context) => drawDot(context, center, KIND_COLORS[kind])),
    );
    getElement("legend").replaceChildren(
      ...listAreas().map(createAreaEntry),
      ...(state.view === "access" ? [stairs] : []),
      ...(state.view === "scene" ? [] : [opening, space]),
      ...findings,
      createEntry("Drone", (context) => drawDrone(context, center, true)),
      createEntry("Relay", (context) => drawRelay(context, center, true)),
      createEntry("Silent drone", (context) => drawDrone(context, center, false)),
      ...(getPlanStyle() === "access" ? [claim] : []),
    );
  });
}
