// The map area: switches between the views, redraws them and routes gestures.

import { getElement } from "../dom.js";
import { formatClock, formatCount } from "../format.js";
import { findDeckLevel } from "../plan_data.js";
import { state, updateState, watchState } from "../store.js";
import { getFloorPlan, isPlanCurrent, selectFloor } from "../sync.js";
import { createFrameTask } from "../tasks.js";
import { beginDrawing } from "./canvas.js";
import { listenForGestures } from "./gestures.js";
import { Overlay } from "./overlay.js";
import { PlanView } from "./plan_view.js";
import { SceneView } from "./scene_view.js";

const BUTTON_ZOOM_FACTOR = 1.6;
const MIN_REPORTED_SURFACE_COUNT = 32;

const views = {};
const redraw = createFrameTask(drawStage);

/** Returns the view on screen, or null if it cannot start. */
export function getActiveView() {
  const name = state.view === "scene" ? "scene" : "plan";
  try {
    views[name] ??= new (name === "scene" ? SceneView : PlanView)(getElement(name));
  } catch (error) {
    updateState({ error: `The 3D view cannot start: ${error.message}.` });
  }
  return views[name] ?? null;
}

function findPointDeckLevel({ floor, position }) {
  return findDeckLevel(state.plan?.floor === floor ? state.plan : getFloorPlan(floor), position[2]);
}

/** Selects the point's floor and deck, and moves the view to it unless it is already in sight. */
export function showPoint(point, deckLevelM = findPointDeckLevel(point)) {
  const { floor, position } = point;
  selectFloor(floor, deckLevelM);
  const [view, { clientWidth, clientHeight }] = [getActiveView(), getElement("overlay")];
  const [x, y] = view?.projectPoint(position) ?? [-1, -1];
  if (x < 0 || x > clientWidth || y < 0 || y > clientHeight) view?.centerView(position);
  redraw();
}

function drawStage() {
  if (!getElement("overlay").clientHeight) return;
  const context = beginDrawing(getElement("overlay"));
  const view = getActiveView();
  if (!view) return;
  view.drawView();
  if (state.status) new Overlay(context, view).drawOverlay();
}

function describeLoading() {
  const { plan, isConnected } = state;
  if (!plan) return isConnected ? "Loading the floor plan…" : "This floor has not been loaded.";
  if (!isPlanCurrent(plan)) {
    return `${isConnected ? "Loading… " : ""}This plan is from ${formatClock(plan.t)}.`;
  }
  if (isConnected && state.status.atS !== state.atS) return "Loading…";
  const count = ["scene", "photo"].includes(state.view) ? state.pendingSurfaceCount : 0;
  if (count && (!isConnected || (state.layout.is_live && state.status.has_ended))) {
    return `${formatCount(count, "tile")} not loaded.`;
  }
  return count >= MIN_REPORTED_SURFACE_COUNT ? `Loading ${formatCount(count, "tile")}…` : "";
}

/** `onPick` receives {floor, position} for each tap on the map. */
export function startStage(onPick) {
  const overlay = getElement("overlay");
  const callView = (method, ...parameters) => {
    redraw();
    return getActiveView()?.[method](...parameters);
  };
  listenForGestures(overlay, {
    onDrag: (offset, isSecondary) => callView("dragView", offset, isSecondary),
    onZoom: (factor, point) => callView("zoomView", factor, point),
    onTap: (point) => {
      const picked = callView("pickPoint", point);
      if (picked) onPick(picked);
    },
  });
  const zoomAtCenter = (factor) =>
    callView("zoomView", factor, [overlay.clientWidth / 2, overlay.clientHeight / 2]);
  getElement("zoom-in").onclick = () => zoomAtCenter(BUTTON_ZOOM_FACTOR);
  getElement("zoom-out").onclick = () => zoomAtCenter(1 / BUTTON_ZOOM_FACTOR);
  getElement("zoom-fit").onclick = () => callView("fitView");
  getElement("expand").onclick = () => updateState({ isExpanded: !state.isExpanded });
  watchState(["isExpanded"], () => {
    getElement("expand").ariaPressed = state.isExpanded;
    document.body.classList.toggle("expanded", state.isExpanded);
  });

  watchState(["view"], () => {
    getElement("scene").hidden = state.view !== "scene";
    getElement("plan").hidden = state.view === "scene";
  });
  watchState(["plan", "status", "atS", "isConnected", "view", "pendingSurfaceCount"], () => {
    const textContent = describeLoading();
    Object.assign(getElement("loading"), { textContent, hidden: !textContent });
  });
  watchState(Object.keys(state), redraw);
  new ResizeObserver(redraw).observe(overlay);
}
